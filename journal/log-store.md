# Where the Raft log lives

**Problem.** Every move waits for a log sync at both ends and at the sink, and 123 replicas may share one disk.
Entries run from 100 bytes to 16 MiB, are read back almost only by a lagging follower, and are dead within
minutes. They also hold job state, which residency rules want gone.

| Option | For | Against |
| --- | --- | --- |
| A RocksDB column family, as JRaft does | No code | Each entry is written to the write-ahead log, kept in a memtable and written again to a table file, only to be deleted. It stays in files until a compaction reaches it. |
| MicroRaft's SQLite store | No code | A second native database, and B-tree pages written twice |
| **Segment files** | One write and one `fdatasync` for a batch. Compaction is `unlink`. | About 450 lines of our own, and torn writes are our problem |

The first two were judged from their write paths, and not built. A bare 1 KB append and `fdatasync` took
0.27 ms on this kind of machine, and 2.6 ms with 60 writers at once.

## Details that matter

- **Files grow in strides of 256 KiB of zeros.** Syncing bytes that a file already has needs no journal commit.
  The first version did this after every write that passed the end, which doubled the bytes written for entries
  of 256 KiB. Now only small batches are padded.
- **A torn tail and damage look alike:** both fail a checksum. Each record says how much of the file had been
  synced when it was written, so a later record proves that a bad one had been whole. That is reported as
  corruption. Damage to a length, or to the last batch, cannot be proved and is dropped as a tear. That is safe
  only because R11 treats every disk as possibly old. `SegmentLogTest` flips each byte and cuts at each byte.
- **Old segments are deleted off the Raft thread,** since unlinking 32 MiB can take longer than a commit. A
  crash can therefore leave stale files with a gap after them, so a start deletes every segment that the rows
  have passed before it reads any. That also bounds the time of a start.
- **Commands are not kept on the heap.** MicroRaft holds its whole log in memory, so each entry gives up its
  bytes once stored, and appends are filled from the log by index.

## A wrong guess

A leader kept its log only for followers that had answered lately. One that is copying the rows had nothing to
answer, so a copy that outlasted two compactions would have been overtaken, for ever. Reading the code for slow
disks found it, since copies in tests take milliseconds. Such a follower now says that it is copying.
