# election-hides-stopped-canaries

**Found by** a review of the design (a model), and shown on real processes. Rank 2.

**How it showed.** A zone's leader was restarted in mid-drain. Five canaries stopped on a broken worker, and the drain named one. With or without the restart, it exited with 0.

**Cause.** The canaries were only in the leader's memory, and the exit code ignored them.

**Fix.** From format 8 the leader logs a drain's canaries ahead of their Seals, and clears them once their kind is proved. The next leader names them, and counts them among the eight. A drain with a canary in doubt exits with 1, once it has waited 20 s for a step that is only slow.

**Test.** `CanariesTest.anElectionHidesNoCanaryAndAddsNone`, and `NodeWorkerIT` for the exit code.

**Cost.** Two small commands for each canary. A drain whose canary had failed before, or takes over 22 s for a step, exits with 1.

**Turned down.** A new leader could read the drain's moves from the log, but cannot tell which were canaries if the kind was proved in between.
