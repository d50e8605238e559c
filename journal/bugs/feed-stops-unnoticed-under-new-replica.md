# The feed stops unnoticed under a new replica

**Found by** the tester of the operator's tools (a model). A replica that was started as `replica add` prints, with no `ledger`, came to lead. The database fell 9,355 payments behind, and `status` was well.

**Cause.** That a shard had a database was known only to processes with the setting.

**Fix.** The shard's [note](K10.md) says so, from the first time that a leader has compared the database. A leader without the setting reports `database_behind` with the cure, and archives nothing. `ledger=none` gives the database up. The URL is not logged, since it may hold a password.

Comparing the replicas' settings with each other was turned down: it misses a restart of all three without it, and it would fail `status` half way through every rolling restart that adds the setting.

**Test.** `PostgresFaultTest.aLeaderWithoutTheSettingSaysSoAndArchivesNothingUntilTheDatabaseIsGivenUp`.

**Cost.** Dropping the setting no longer retires a database. Adding a setting to one replica costs an election.

**The feed goes on.** At first such a leader only reported. Now each replica tells its leader how much it is equipped for, with the rest of its condition, and the leader hands over to a follower that has more and is well. A follower that gave the lead up for being slow or deaf is not well, so the two rules do not trade it back and forth. The same goes for `archive`. `IllLeaderTest.aLeaderThatLacksASettingHandsOverAndGetsNoTurn` and `butNotBackToOneThatCouldNotHearASite` failed before.
