# A state made by substring kept its whole old array

**Found by:** the tester of payments (a model).

**How it showed:** The heap filled while 7% of the room was used. The worker lived on, obeyed no order, and `status` was well.

**Cause:** States were kept by reference and counted by their length. An OutOfMemoryError in a stream was only logged, and nothing watched for orders that were not obeyed.

**Fix:** Each new state, and each Start's, is copied into arrays of 32 KiB (`KeptBytes.compact`), so it takes what its size says. A worker ends if its streams run out of memory five times in a minute, or its loop stops for a minute (`Watchdog`). The leader times each worker's unobeyed orders across streams, and `status` names one that has obeyed none for 10 s.

**Test:** `WorkerLimitsTest.aStateIsKeptInSmallArraysOfItsOwn`, which failed before. `StalledJobsTest.aWorkerThatReportsButObeysNothingShows`, `HealthTest.aWorkerThatObeysNoOrderFails` and `WatchdogTest` cover the rest.

**What failed:** `-XX:+ExitOnOutOfMemoryError` was left out: one greedy step, which fails alone today, would kill four workers. The watchdog alone was not enough: on a real process whose step hoarded the whole heap, reporting the breakdown ran out of memory too, and the worker lived on. The process now also halts when one of its own threads dies for want of memory, which `WorkerProcessIT.aWorkerWhoseHeapStaysFullEndsSoThatItIsStartedAgain` shows.
