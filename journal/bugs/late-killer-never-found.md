# A job with a slow replay killed workers for ever

**Found by:** the tester of payments (a model).

**How it showed:** Its fatal step came after 2.7 s of replay. Ten workers died, and it was not held.

**Cause:** A suspect was cleared after three inventories, whether or not its trial had ended.

**Fix:** Only its own `TRIED` clears a job. After three inventories it gives up its place to the next, but a death still counts against it. The trial that could get it blamed has the docket to itself to its end. A complete inventory says which trials are open, since a report can be lost with a stream.

**Test:** `StalledJobsTest.aJobThatTakesSecondsToKillItsWorkerIsFoundAtTheFourthDeath`, which saw 13 deaths before.

**Cost:** A sound job whose replay is cut short by three more deaths in a row is held in the same way, until `job retry`.
