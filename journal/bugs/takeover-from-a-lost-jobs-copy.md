# A takeover can start from a lost job's copy

**Open.** Found by reading (a model), and shown in the simulator. No release had it.

**How it shows.** A job's Create is [lost by both the sink and its zone](../restores-in-a-recovery.md), but its standby has a copy. Someone creates a job with that id. Its zone is taken over before the standby has the new job's copy.
The standby starts the new job from the old one's state. The replay does not match the ledger, so the job never pays again. If the new job had paid nothing, no hash would be there to stop it.

**Cause.** A copy names its job only by the id. A standby erases no copy of a job that the sink lacks, since the Create may yet come back. And a takeover trusts the standby's own copy.

**Not fixed.** A copy would have to name its Create, and the sink's head would have to give that too, so that a takeover can compare them. Until then, give the new job another id.

**Test.** `RecoveredSinkTest.evenIfTheZoneIsLostBeforeItHasSentItsOwn` is expected to fail.
