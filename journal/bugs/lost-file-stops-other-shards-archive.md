# lost-file-stops-other-shards-archive

**Found by** the tester of the sink's fixes (a model), on real processes. 0.4.0 has the same code.

**How it showed.** Once the first of two shards had lost a file of its archive, `ledger archive` never called the second again.

**Cause.** The command reported the lost file by an exception that ended its loop over the shards.

**Fix.** It reports that after it has called every shard.

**Test.** `ArchiveIT.aShardThatHasLostAFile…`.

**Cost.** None.

That a lost file kept `status` failing is [accepted-loss-hides-the-next](accepted-loss-hides-the-next.md).

No tester has tried it yet.
