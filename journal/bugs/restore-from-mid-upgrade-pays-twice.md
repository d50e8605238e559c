# A restore from the middle of an upgrade pays twice

**Found by** a tester (a model), on real processes.

**How it showed.** Every machine was put back from a backup in which one replica still ran 0.3.1. That one led for 15 s, and 122 steps reached the reader twice, though the log was whole.

**Cause.** Only the leader compares the shard with its log, and 0.3.1 knows of none.

**Fix.** A replica with the setting `offsite` and data of format 4 gives its clock to such a leader only once it has seen that the log is empty. No true shard of format 4 has begun one. Without a majority of clocks, the leader calls no step due.

**Test.** `SinkMachineTest.oldDataBesideALogThatHasBegun…` fails without the fix.

**Cost.** An upgraded replica that cannot read the log does not help an old leader to pay, until the lead is handed over.

**Why the rest cannot be fixed.** If most machines are restored with 0.3.1 on them, they elect a leader and commit by themselves. No code of this release runs there, and nothing that it wrote later is on their disks. An upgraded third replica cannot stop them, since Raft is built to go on without one. The witnesses that 0.3.1 does ask, the zones and the database, still halt it unless they were restored too.
That is 0.3.1 keeping its own weaker promise. This release's promise holds for any data, of any age, that this release is started on. So the manual says to upgrade such machines before starting them.

Compare that restore with a power cut at the moment of the backup, after which the shard must pay. Every site has the same bytes in both. Only the log's directory differs, and no process that decides ever reads it.

| Turned down | Why |
| --- | --- |
| Refusing to vote for an old replica | It may have the longest log, and then nobody could lead |
| Having zones or clients remember that the sink had a log | They are restored too. One that is not has a mark, which already halts 0.3.1 |
| Having upgraded zones refuse a sink of 0.3.1 that has started cold | That stops every job after the power cut too, and the zones may be back on 0.3.1 themselves |
| Having an upgraded third replica show the log's mark to the old leader | The leader does not wait for it, and it may be down or not exist. That would shorten some repeats, and prevent none for sure |

**The tester of the fix.** The tester of the sink's fixes (a model) upgraded from 0.3.1 with the storage unmounted, and saw no pause after the second replica. By its reading, a leader of 0.4.0 in format 4 is taken for an old one too.
