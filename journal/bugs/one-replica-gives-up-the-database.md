# one-replica-gives-up-the-database

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** The database was down. One replica of three had `ledger=none`, and won an election. `status` was well, and `ledger archive` freed payments that the database lacked.

**Cause.** The shard forgot its database on the leader's setting alone.

**Fix.** Each replica tells the leader whether it has `ledger=none`, and the shard forgets its database only once all have. After a cold start it pays as soon as all that answer have, so a dead replica does not keep it waiting.

**Test.** `ArchiveTest.whatTheDatabaseLacksStaysUntilEveryReplicaHasGivenItUp`.

**Cost.** A replica of 0.4.0 cannot say so, so upgrade them all before giving a database up. While a replica is down, `status` fails and nothing is archived.

No tester has tried it yet.
