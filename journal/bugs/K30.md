# A drain waited with no reason given

**Found by:** a look at the console in a browser (by a model).

**How it showed:** A drain to a zone whose worker was stopped showed "running" at 0, and every site was well. One that waited for the sink gave no reason either. A console whose process was paused stayed green for 10 s.

**Cause:** The leader knew what it waited for, and told nobody. The page said nothing until its request timed out.

**Fix:** `LinkInfo.unfit` says why a zone's workers could pay for no job. `status` reports `moves_waiting` when a move or a drain waits for such a zone, and the console and the drain's progress line give the reason, or say that the sink is out of reach. The page warns once an answer is 2 s late.

**Test:** `HealthTest.aZoneWithNoWorkerIsNamedOnceADrainWaitsForIt`, and `StalledJobsTest.aDrainWaitsForAZoneWhoseWorkersCannotReachTheSink`. `ConsoleAlarmsIT.aDrainSaysWhatItWaitsForAndAPausedConsoleSaysThatItIsLate` reads each new text in a browser, and in the drain's progress line.

**What is left:** An empty zone with no worker is still well while nothing waits for it.
