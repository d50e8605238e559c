# A job that called System.exit on another thread was never found

**Found by:** the second tester of clients (a model).

**How it showed:** Twelve workers ended in a row, and the job was not held.

**Cause:** The shutdown hook found no step's thread in `exit`, and left in good order. A zone holds no trials after that.

**Fix:** The hook leaves in good order only if a signal's thread or a step's is ending the process. Otherwise the zone sees a death, and finds the job at the fourth.

**Test:** `WorkerProcessIT.anExitOnAnotherThreadIsADeathWhoseCauseTheZoneSeeks`.

**Why it cannot be held at the first death,** as 0.3.0's manual promised of any `System.exit`. One instance serves every job of its kind, so any thread but a step's own may be doing any job's work. Take jobs A and B, which each give a task to one pool's thread.
In one run A's task exits while A waits for it, and B's step has returned. In another B's task exits after B's step has returned, while A waits for its own task, which is queued behind it. Both runs have the same threads with the same stacks, and the same steps under way.
Whichever job is held is sound in one of them, and then stops paying while the killer goes on. Only running each without the other tells them apart, and that takes another death.

Two ways round were weighed, and not built. Running the waiting step again inside the dying process proves nothing, since the pool's thread is stuck in `exit`. Rewriting the jobs' classes so that `exit` throws would miss calls by reflection, and would let a step pay after its own code had given up.
