# A zone's storage, off the loop

**Problem.** A cold drain of 150,000 took 4.6 s, and the floor needs 2.5. [Two rounds](job-table.md) had trimmed applying and found it flat. So this time
we asked of each piece of work whether it needs the loop at all, and of each stored byte why it is written.

Figures are microseconds for each job that a replica handled, in `custody scenario cold-drain` on 20 cores of a 32-core virtual machine. Other work shared its caches, and moved
every figure by up to two fifths between runs. So each change's own gain is taken from its frames in a profile by async-profiler, and all are single runs.

## What the profile showed

| A follower, before | Loop | Of that, applying | Decoder | Writer | Flushing | Compacting | Collecting | Compilers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Of the sender | 6.4 | 4.6 | 1.2 | 3.2 | 2.6 | 8.6 | 2.0 | 7.4 |
| Of a receiver | 10.5 | 7.4 | 2.8 | 2.8 | 2.1 | Later | 4.3 | 19 |

- A receiver's loop spent 2 on RocksDB's finding no row, and 1.5 on an Admit, which needs no state at all.
- RocksDB cost the sender twice its loop. A batch was 9 MiB, and **then** took every move that was half way: a row and a state for each of up to 16,500. That
  gets worse as a drain gets faster, since more is then in flight for each batch.

## What changed

| Change | By itself |
| --- | --- |
| **A transfer shares its job's stay,** and copies it only if the job comes back first. An unconfirmed record is one object, and jobs are found by leaf in blocks of 32 | A Seal leaves six objects, not fourteen. Alternately: the sending leader's collector 8.6 to 6.3, and its followers' loops 9.3 to 8.1 |
| **Admits are written and hashed on the decoder.** The loop only says whether each is given, and appends it | 0.7 off a receiver's loop, and 1.2 onto its decoder, which includes the states' hashes that were there before |
| **Old rows are read on the decoder.** What it read holds unless an overlay has the key, or a batch has come and gone since | 2.0 off a receiver's loop. It helps a job that comes back as much as a stranger, and a cold disk no longer stops the loop |
| **The writer encodes a departed job's row.** Such a job never changes again, and is in the old generation already | 0.25 off the sender's loop |
| **History is stored ahead of its batch.** Leaves, tiles and peers' bundles only grow, and a replay writes the same ones, so they need no consistent moment | Switched off and on, two runs each: the sender flushes 635 bytes a job, not 775, and its writer and flushing take 4.2, not 5.3. Compacting fell from 7 to 3, but mostly it comes later: over ten drains of 50,000 on 8 cores, where less is in flight, all three took 9.2 against 9.4 |
| A page is cached as its bytes, in 2 MiB | The leader had read and parsed each page twice to prove it: 4% of its garbage |
| An entry is logged without being copied, and copied once on its way in | About 1.2 of a follower's 5.6 KB of garbage a job. No time that we could measure |
| A filter in memory says which jobs may have a stored refusal | That look-up was 4% of a leader's loop under 200,000 lone moves a minute. Not measured again |

| After the first five, on a quiet machine | Applying | Loop | All threads |
| --- | --- | --- | --- |
| A follower of the sender | 4.6 to 3.4 | 6.4 to 5.7 | 32 to 21 |
| A follower of a receiver | 7.4 to 4.5 | 10.5 to 9.1 | 44 to 42 |

Applying here includes signing and the rows that are held back. On a busy machine, all threads went from 36 to 29 at the sender, and from 64 to 65 at a receiver. About 4 of the sender's gain is the compaction that comes later.
**Half of a follower's CPU is missed.** At a receiver the work only moved, and the compilers are still 19 of the 42: it has
never seen a big entry, so it compiles Netty, TLS, Raft and the parsers during the drain. No method is over a twelfth of that.

The stored format is the same, but for one thing: after a crash the last page of leaves may be longer than the tree. The simulator now replays each log's second half from such rows.

## What we did not build

| Option | Why not |
| --- | --- |
| History in files beside RocksDB, with rows that point into them | It would save about 4 more on each replica, which is a twentieth of a drain's CPU and none of its critical path. The files would be uncompressed, so a drain's reason of 1 KiB would be stored again in every Seal, where LZ4 makes it nothing. And [copies](catching-up.md) and repair compare rows, which would need a second form |
| RocksDB's blob files, in a family of their own | Each flush makes a file that is never merged, which is one a minute for ever. `verifyChecksum` does not read them |
| Seals hashed off the loop | A Seal needs its job's head, so the loop would have to encode a run, leave it and come back, for 0.6. Logging the proposer's records instead adds 200 bytes a job to the log and to TLS |
| `multiGet` for a run's old rows | As we know RocksDB's Java binding, it gives null for a key whose read failed, and a damaged row would then be a forgotten verdict. We did not test that, and read one by one |
| A filter of every job that ever left | It grows with history, and does nothing for jobs that return |
| Active rows encoded by the writer too | They change, so each needs a copy. That costs half of what encoding a row that is in the cache does |
| The mesh's TLS on another thread | Two more wake-ups for each lone commit. A busy replica moves its state to a second thread instead |

**Wrong guess.** By arithmetic, the moves that batches catch were nearly half of the bytes, and the first run seemed to halve RocksDB's cost. Counting bytes showed a fifth, and a long run showed next to nothing.
It stays for fast drains, and for about 25 MiB off a leader's peak.

## Memory

Quicker drains keep more in flight, and the floor of 512 MiB was passed. At a leader's peak the heap was 243 MiB, the start-up cache 80, native allocations 125 and libraries 45. Three tenths of what a drain allocates outlives a young
collection, and G1 cleared that in eight steps, during which as much again arrived. `GrowthBenchmark 500000`, on a quiet machine of 8 cores, single runs:

| Collector | Leader: median, peak | Followers' peaks | Leader's pauses, s | CPU a move, µs |
| --- | --- | --- | --- | --- |
| At f188fa38, before this and that round's other work | 449, 489 | 414, 423 | 3.6 | 447 |
| As it was, with history in its batch | 461, 537 | 425, 437 | 3.3 | 332 |
| As it was | 465, 507; 465, 514 | 428 to 433 | 3.0; 3.5 | 318; 345 |
| **Old garbage in two steps** | 413, 468; 424, 465 | 400 to 412 | 3.9; 3.6 | 376; 353 |
| And marking from 35% full | 420, 458 | 407, 411 | 3.7 | 341 |
| One step, marking from 45%, and less kept free | 400, 450 | 396, 406 | 4.8 | 329 |

Two steps double the markings, which costs a leader about 4 µs a move, mostly off its loop. A fixed threshold would have a big zone marking all the time, so it was not taken. The target of 256 is still [out of reach](cpu.md#the-launchers-inlining-and-memory).
In these runs a replica had 370 to 530 bytes of disk for each move, its log included, and lone moves afterwards had a median of 6 to 12 ms. At f188fa38 it was 19.
Their p99 was 64 ms then, 34 to 38 before the two steps, and 43 and 49 with them, so the margin in memory may cost some 10 ms just after a drain. Over the whole run a follower took 63 µs a move at f188fa38, and now takes 54.
