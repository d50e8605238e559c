# The feed stops unnoticed under a new replica

**Found by** the tester of the operator's tools (a model). A replica that was started as `replica add` prints, with no `ledger`, came to lead. The database fell 9,355 payments behind, and `status` was well.

**Cause.** That a shard had a database was known only to processes with the setting.

**Fix.** The shard's [note](K10.md) says so, from the first time that a leader has compared the database. A leader without the setting reports `database_behind` with the cure, and archives nothing. `ledger=none` gives the database up. The URL is not logged, since it may hold a password.

Comparing the replicas' settings with each other was turned down: it misses a restart of all three without it, and it would fail `status` half way through every rolling restart that adds the setting.

**Test.** `PostgresFaultTest.aLeaderWithoutTheSettingSaysSoAndArchivesNothingUntilTheDatabaseIsGivenUp`.

**Cost.** Dropping the setting no longer retires a database. Such a leader still does not feed it until it is restarted.
