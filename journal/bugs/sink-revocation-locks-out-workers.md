# Revoking the sink's old authority locks out workers

**What happened.** `keys revoke-old-tls sink` succeeded while a worker had an old federation file. Its jobs stopped at the sink's next restart.

**Cause.** The command checked workers only for a zone's authority. A worker learns the sink's authorities from its own file, and told nobody which it had.

**Fix.** Each inventory names the newest authority that the worker trusts for each shard. The command asks every zone, and refuses while a worker is behind or does not say. A worker that is not running is not checked.

**Tests.** `KilledChangesTest.norIsTheSinksAuthorityWhileAWorkerTrustsNoOther`, and `NodeWorkerIT`.
