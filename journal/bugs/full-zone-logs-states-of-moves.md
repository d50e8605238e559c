# A full zone logs the states of its moves

**Found by** the tester of the fixes to disks (a model), by reading.

**How it showed.** In the simulator, a zone with no disk for checkpoints moved 20 jobs, or got them back from a full receiver. Its free disk went below zero.

**Cause.** Two places logged a worker's state without asking for room: a Seal, and the checkpoint after a drain's Abort.

**Fix.** Both ask. With no room the job goes on from its stored state, as it does when its worker is late or the leader changes.

**Tests.** `SmallDisksTest.aFullZoneSealsJobsWithTheStatesThatItHasStored` and `aFullZoneLogsNoStateOfTheJobsThatADrainGetsBack`.

**Cost.** With under 384 MiB free, those jobs replay.
