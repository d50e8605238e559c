# late-admit-from-a-restored-zone

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it showed.** z2 admitted a job, and was restored before the sink had the Admit. The verdict reached z1 only after z2 had told it of the restore. z1 said "done" and erased the only state, and the job never paid again.

**Cause.** A sender took any certified Admit, whatever it had heard since.

**Fix.** A restored zone marks all its verdicts, and says so in its answers to pings. The sender then ignores an unmarked verdict, and asks again. The zone repeats an Admit that its backup has, and otherwise aborts the move, so the job returns.

**Test.** `MistakenRestoreTest.aSenderThatKnowsOfTheRestoreTakesNoLateAdmitFromBeforeIt`, which failed before the fix.

**Cost.** One more round trip for such a move. The true disks may then have an Admit that the sink [overrules](true-disks-count-as-restored.md). Both zones must run 0.4.1.

**Where "done" is right.** The sink may already have the forgotten Admit. Then the next epoch is open at the receiver, and may have paid, so the job cannot return. It pays again on the true disks, or the write-off lists it. The sender's state could serve only a takeover, which is a feature, and keeping it would break the promise to erase it.
A sender that took the Admit before it heard of the restore could not tell that run from a sound one.
