# new-version-accepts-itself

**Found by** the tester of the clients (a model), in 0.5.0. Rank 1.

**How it showed.** A kind ran by `Worker.start`. A worker with only version 2 joined, and the zone replaced version 1 with it. New jobs paid 999 for 100, and old ones failed.

**Cause.** The zone stored no row for a version 1 with no fingerprint, so the kind still counted as new.

**Fix.** From format 8, `AcceptedCode.pin` stores every kind's first build, also for a worker that lists no code. The leader logs a running worker again if one of its kinds has no row. Such a row takes the first fingerprint that a worker brings, or it would match every jar for ever.

**Test.** `VersionsTest.aKindWithNoFingerprintDoesNotAcceptItsNextVersionByItself`.

**Cost.** One row for each kind. A zone has the bug until it is finalized.
