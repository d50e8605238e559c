# ready-while-replaying-to-the-first-note

**Found by** the tester (a model) of [rolling-restart-is-taken-for-a-cold-start](rolling-restart-is-taken-for-a-cold-start.md), as what that fix leaves.

**How it shows.** A zone was down, and a busy sink of 0.3.0 was upgraded. A second rolling restart followed 2 s later, going by `/readyz`. In 5 runs of 6 it counted as a cold start, and that zone's job paid nothing in the 13 s watched. With 1.5 s more after each gate it did not. Nothing is lost.

**Cause, by reading.** `Ledger.lacksProcess` is false while there is no note. A replica whose rows are from before the first note says that it is ready while it replays up to it. Rows are flushed within a minute, which should end the window.

**Fix.** A replica is ready only once it has applied a note that names its own process, whether or not it has seen a note before. The exception served replicas beside 0.3.0, which never logged one. While the shard waits after a cold start, no process is logged, so the leader tells its followers that they are ready.

**Tests.** `SinkMachineTest.soIsOneThatIsStillReplayingUpToTheFirstNote`, which reverses what the test before it asserted, and `noNoteIsAwaitedWhileTheLeaderSaysThatItIsWaiting`.
