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
  corruption. At first the later record was found by following lengths, so one zeroed block in the middle of a log
  passed for a tear and silently dropped all after it. Now it is looked for at every byte, but not inside a torn
  record whose header and body agree on its length, since a job's state may imitate a record. Damage to the last
  batch cannot be proved, and is dropped as a tear. That is safe only because R11 treats every disk as possibly old.
- **Old segments are deleted off the Raft thread,** since unlinking 32 MiB can take longer than a commit, and
  oldest first, so that a crash leaves no gap.
- **Commands are not kept on the heap.** MicroRaft holds its whole log in memory, so each entry gives up its
  bytes once stored, and appends are filled from the log by index.

## How long to keep it

0.2.0 kept two rounds of log, and up to 1 GiB more on the leader for a follower in touch. At 33,000 payments a second
two rounds are 8 to 16 s, so any reboot needed a copy of the whole ledger, and from about 30 GB the copy outlasted the
1 GiB and began again for ever (arithmetic; with a 4 MiB hold, a replica made four copies in 40 s and never caught up).

| Option | Why not, or why |
| --- | --- |
| A bigger fixed hold | Any figure fills a small disk or is outgrown by the ledger |
| Always keep a budget's worth | Erased job state would stay on healthy sites for nothing |
| Only the leader keeps it | One election, and the absent member needs a copy |
| **Every replica keeps what some member lacks, in a quarter of the free space** | The leader's appends say how much that is. A share of what is free never fills a disk, however many replicas share it. |

A zone also drops segments after 150 s, since they hold [erased states](job-table.md#erasing). A start only lists the old segments.
One is opened when it is read, and its headers are walked as far as needed, so memory and descriptors do not grow with
the log. For the same reason a follower that has 32,768 entries to apply treats appends of committed entries as heartbeats.
Copies are still whole, and need room beside the old rows: dropping those first would turn a slow replica into
a lost one.

## A wrong guess

A leader kept its log only for followers that had answered lately. One that is copying the rows had nothing to
answer, so a copy that outlasted two compactions would have been overtaken, for ever. Reading the code for slow
disks found it, since copies in tests take milliseconds. Such a follower now says that it is copying.
