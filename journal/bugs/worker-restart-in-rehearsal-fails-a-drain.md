# worker-restart-in-rehearsal-fails-a-drain

**Found by** the second tester of [rehearsals](drain-fills-an-untried-broken-worker.md) (a model), on real processes. The fix for [rehearsal-kills-workers-for-ever](rehearsal-kills-workers-for-ever.md) caused it.

**How it shows.** A worker is killed once while it rehearses the only job of a kind, and is restarted. After 120 s the drain exits with 1, leaves the job, and blames the worker.

**Cause.** `UnansweredRehearsals` bars that job for 120 s, which is the drain's whole patience.

**Fix.** [Canaries](../canaries.md) replace rehearsals. The job is admitted, and starts on the next worker.

**Test.** `CanariesTest.aDrainOutlastsOneRestartOfTheNewWorker`.
