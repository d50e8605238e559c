# sink-takes-back-an-old-replica

**Found by** the tester of the operator's tools (a model). Its harm is that of rank 1, and it needs an operator's mistake. It was never released.

**How it showed.** After the sink's upgrade, one follower was started once more with 0.3.0, and later with this release again. `status` was well and the audit passed. When that replica next led, 420 of 1,617 listed payments were gone, and 763 sequence numbers named others.

**Cause.** The sink's [format gate](../../core/src/main/java/custody/core/sink/ShardMetadata.java) only held the leader back until every replica was new. Nothing kept an old one out afterwards: the data directory and the entries both still said format 3.
So 0.3.0 joined, ignored the time at which a job's schedule began, and paid nothing where the others paid. It crashed at the next command that it did not know, up to a minute later, and by then it might have flushed its rows.

**Fix.** A replica's directory takes format 4 when this release first opens it, so 0.3.0 refuses to start on it. That also protects what a zone's replica now keeps in its hard state, which 0.3.0 would have ignored.
An empty replica of 0.3.0 could still have copied the rows, so once the gate is open the sink's entries state format 4, and it stops at the first.

**Tests.** `DiskTest.dataOf030TakesANewerFormatWhenItIsClaimedAndANewerOneIsRefused` and `LeapsTest.fromTheFirstNoteOnEntriesStateAFormatThatTheOldBuildRefuses` both failed before the fix.

**Turned down.** The tester suggested the entries' format alone. But a replica of 0.3.0 whose rows are flushed to the end of its log meets no such entry, and could be elected. A row that 0.3.0 cannot parse would look like damage to it.

**Cost.** One replica can no longer be tried on this release and then taken back with its data.

**The tester of the fix** (a model) upgraded a cluster a replica at a time under load and kills, with a clean ledger and audit, and saw 0.3.0 refuse the data. An empty replica of 0.3.0 was not tried.
