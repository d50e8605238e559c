# A job that called System.exit on another thread was never found

**Found by:** the second tester of clients (a model).

**How it showed:** Twelve workers ended in a row, and the job was not held.

**Cause:** The shutdown hook found no step's thread in `exit`, and left in good order. A zone holds no trials after that.

**Fix:** The hook leaves in good order only if a signal's thread or a step's is ending the process. Otherwise the zone sees a death, and finds the job at the fourth.

**Test:** `WorkerProcessIT.anExitOnAnotherThreadIsADeathWhoseCauseTheZoneSeeks`.

**What is left:** Nothing ties such a thread to a job, so it cannot be held at the first death.
