# A fast clock hid a standby's visit

**Found by** the tester of the operator's tools (a model).

**How it showed.** A zone's clock was a day ahead only while `standby set` ran. Its jobs were then copied to the standby. `lineage visits JOB --zone STANDBY` said that no such job was there, with exit code 0. That is a wrong "never" to a regulator.

**Cause.** A visit is dated by two clocks, so that one wrong clock hides nothing. A standby note was dated by one.

**Fix** (format 8). The zone logs the sink's date beside its own. Where they differ by over a minute, the standby counts from the earlier, and until the later. The tester proposed going by the order of the zone's tree. That shows that a note came during a stay, but not when, so a question about a period would still rest on the one clock.

**What is left.** A note from before format 8, or from a leader that had not yet heard the sink's date, has one date.

**Tests.** `NoWithoutProofTest.norDoesOneThatWasFastOnlyAsTheStandbyWasNamed` and `StandbyNoteTest.aNoteHasTheSinksDateBesideTheZones`.
