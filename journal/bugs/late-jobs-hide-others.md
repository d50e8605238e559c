# Many late jobs hid the next

**Found by** a tester of the workers' fixes (a model), as a lead from reading.

**How it showed.** In the simulator, 680 jobs were late for want of room. A worker that admitted nothing then stopped paying its own, and the zone never named it.

**Cause.** `Arrears` asks the sink about 256 jobs a second, and those known to be late came first. Once they filled the page, its round through the others stood still.

**Fix.** The round takes 256 more each second, whatever is known. So that the known do not grow without bound, it keeps the 256 latest and each worker's 8 latest. The rest are seen again in their turn.

**Test.** `StalledJobsTest.andOneBehindPagesOfJobsThatAreLateForWantOfRoom`, which failed before.

**Cost.** It takes 8 s to judge that a job has stopped, so a zone in which all are late asks about 2,500 jobs a second, in place of 256.
