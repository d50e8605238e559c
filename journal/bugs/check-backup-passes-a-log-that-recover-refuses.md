# `check-backup` passed a log that `recover` refused

**Found by** the tester of the operator's tools (a model).

**How it showed.** On a sink that came from 0.4.1 and was not finalized, `ledger check-backup` exited with 0. The sink was then destroyed, and `ledger recover` refused the log.

**Cause.** The check had its own code. It compared two backups, and never asked whether a recovery would take either. It also read no file after the new backup.

**Fix.** It ends with `LogClaim.check`, which is the very check that comes before a claim. That costs one more reading of the new backup.

**Test.** `ReleasedLogTest.soItFailsTheCheckOfItsBackups`, on a log that 0.4.1 wrote.
