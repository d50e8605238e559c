# Rows as bytes

**Problem.** Three zones held 28,600 moves a second, 1.75 times signed etcd, where the floor is 2. A profile at
24,000 a second put 17 cores to work, and no method of ours led it:

| Threads | Zones | Sink |
| --- | --- | --- |
| Loops | 3.3 | 0.9 |
| Writing rows into RocksDB's memtable | 2.1 | 0.8 |
| Flushing and compacting | 1.7 | 0.4 |
| Collecting garbage | 1.4 | 0.1 |
| Network and Raft | 2.9 | 0.8 |

A move wrote 12 rows on each zone replica and 6 on each of the sink's, at about 4 µs a row. Half of the writer's time
was the memtable's skip list, stalled on memory. Young collections took 30 to 55 ms, since much outlived them: a
parsed job row is about twenty objects, and so was each of the 16,384 cached copies of peers' records. Over a quarter of
a follower's loop was reading the old row of a job that came back.

## What we tried

Cores at 18,000 moves a second, one run each. Other work shared the machine, and moved all figures by up to a fifth.

| Version | Writers | Collectors | Compaction | Largest replica |
| --- | --- | --- | --- | --- |
| Objects in the overlay, handed over at 1 MiB (f4fd3a6) | 3.1 | 1.3 | 1.1 | 747 MiB |
| Objects, handed over at 24 MiB into an empty memtable, with blob files | 1.5 | 3.8 | 1.0 | 1,143 MiB |
| **Bytes in one array, handed over at 8 MiB; jobs and past rows as bytes too** | 1.0 | 0.4 | 1.9 | 596 MiB |
| **The same at 12 MiB, with more files in level 0 (4642d09)** | 0.9 | 0.4 | 0.7 | 614 MiB |

The second row showed both halves of the answer. A big sorted batch goes into an empty skip list at an eighth of the
cost, since each key lands beside the last. But a big batch of objects is exactly what a collector hates. So the
overlay became one reused array with a table of offsets. The price is that the loop encodes each row itself, which
it does while the row is still in its cache.

For the same reason a job that is simply running is one byte array, and is parsed when something happens to it. Rows of
jobs that have left share the sink's `RowCache`. Copies of peers' bundles are no longer cached when they arrive: the
usual use sends a whole bundle on, which needs no parsing.

We did not write SST files directly, which would skip the memtable. After this change the memtable was a tenth of
the writer's time, and ingestion would have needed its own reasoning about crashes.

## Compaction

It then led the profile, at 4.5 of 21 cores at 38,000 a second. We replayed a zone's pattern of rows into RocksDB
alone. Microseconds of compaction for each move, on one replica:

| Options | 400,000 moves | 2 million | Bytes a move |
| --- | --- | --- | --- |
| Levels, compacting 10 files of level 0 at a time | 14.7 | 26.2 | 421 |
| **16 files at a time** | 8.8 | 16.9 | 446 |
| **Blocks of 16 KiB** | 12.3 | 19.6 | 397 |
| No compression | 10.9 | 21.7 | 828 |
| Blob files for values over 400 B | 11.9 | 32.8 | 393 |
| Files cut at each table, and a smaller first level | 12.5 | 19.2 | 352 |
| Universal | 10.3 | 16.1 | 500 |

We took the two in bold (dddc494). Universal compaction is no better, and needs twice the disk now and then, which the
sink cannot spare. We had been sure of blob files, since history is most of the bytes and never changes. They lost,
and they would also have kept a departed job's state on the disk for longer.

## What went wrong

- The first version parsed all 150,000 rows twice when a drain began, which stopped the loop for 260 ms. A drain now
  takes the ids in the order that they are held, and looks at each row when its turn comes.
- The simulator watched the sink by the type of each row that was put. With rows put as bytes it would have gone blind
  to every job's head. It now watches the ledger's methods.
