# What a moved job costs a zone's replicas

**Problem.** The six replicas at the two ends of a move took two thirds of a drain's CPU. A drained job made 13 row
operations, and its row was encoded five times. An erased state also stayed on disk for up to a day, and a
4 MiB state held the log for as long as it took to replicate.

Figures are of `custody scenario drain` on one quiet 8-core AMD EPYC virtual machine, with steps a day apart so that
only the drain shows. They are single runs unless several are given, and runs differ by about a tenth.

## The first round: fewer encodings

Microseconds of CPU for each job that a follower handled, by async-profiler:

| | Sender: before | After | Receiver: before | After |
| --- | --- | --- | --- | --- |
| Applying, on the loop | 16.0 | 10.6 | 13.9 | 9.2 |
| Sorting and filling the memtable | 4.7 | 3.4 | 5.8 | 4.3 |
| Flushing and compacting | 8.7 | 7.3 | 2.4 | 2.2 |
| Collecting garbage | 3.0 | 2.6 | 3.5 | 2.9 |
| Row operations, unless a batch catches the move | 9 | 4 | 4 | 3 |

The stored format did not change, so there is no migration.

| Change | By itself |
| --- | --- |
| **A row is encoded when its job comes to rest.** Moving jobs, transfers and their last states are held back until a batch. Jobs that leave keep their slot, in place of a second cache | With the next two, the sender's loop went from 16.0 to 11.2. By frame, encoding fell by 1.6 and the second cache by 1.0 |
| **The overlay only appends,** and indexes a table when it is first read. Followers read almost nothing | 2.6 to 0.5, by frame |
| **A tile is one array,** and the tree's right edge is kept at hand | Nothing that we could measure. The cache covers four times as many leaves |
| **Batches of 9 MiB and a memtable of 8.** RocksDB pins a new file's filters only below 1.5 memtables | An arrival's look-up went from 2.7 to 2.3. But more moves are caught by a batch, which costs the sender 0.4 |
| Reading a run's rows in a tight loop first, so that cache misses overlap. **Dropped** | Nothing: 9.3 without, against 9.0 and 9.4 with, among the replicas of one zone in one run. That loop cost what it saved |

Holding back is safe because the writers run between entries, before every batch, and must lead to the same rows however
often they run. The simulator stores a batch every seventh entry and compares the rows with those of a replica that stored none.

### The target is missed

Run alternately, with the same round's changes to the leader, the event loop, the sink and the links, the drain went from 11.4 and 10.1 s to
8.8 and 9.2. CPU went from 525 and 477 µs a move to 427 and 439. The floor needs about 160, going by etcd's 240 on another
8-core machine. The changes here account for about 45 of the gain, by the first table. In a last profile, applying was 9 of the 30 µs on the sending
leader's loop, and 11 µs at a receiver.

We expected the table to remove most of the cost. But a batch holds about 15,000 moves and thousands are under way, so
many are caught half way after all. And what is left is flat. Of the sender's 10.6 µs, about three are waiting for
memory, since a row is touched three times, far apart. Over two fifths of flushing and compacting is the `write` call itself.

These were weighed from the profile, and not built:

| Option | Expected, µs a replica | Why not yet |
| --- | --- | --- |
| Jobs as columns, and transfers as runs with a bitmap | 4 on the loop, and 2 of garbage | The leader, workers and queries all read `JobRow` and `Transfer`. Building those on demand gives most of it back on the leader, which bounds a drain. They must change together |
| States and episodes inside the job's row | 2 to 3 | A row that is rewritten must then read its state back, and a job that often returns outgrows its row |
| History in files beside RocksDB | 3 | The same bytes are still written once. It needs its own recovery, checksums and copies |
| Ingesting each batch as a file | 3 | `SstFileWriter` drops its file from the page cache, and Java cannot turn that off, so the loop would read new rows from the disk |
| Skipping an arrival's look-up while every departed job is in memory | 2 | It would help only a zone as young as a benchmark's |

## The second round: jobs that change in place

These are cold drains of 150,000 paying jobs into two zones, on one 8-core virtual machine, which they saturate. Its speed drifted by a quarter
between runs. The decoder thread's work hardly changed, so its time is given as a yardstick. Microseconds for each job, at a follower of the sender:

| Step | Applying | Collecting | RocksDB | Decoder | Applying, in decoders |
| --- | --- | --- | --- | --- | --- |
| Before | 7.9 | 2.1 | 9.1 | 1.3 | 6.1 |
| 1. One object for a job, with its transfers and hops in its row, and states in pages | 6.7 | 2.6 | 6.4 | 1.3 | 5.2 |
| 2. Its head and stay as plain fields, records and rows encoded from them, and no cache of departed jobs | 6.0 | 1.1 | 6.7 | 1.3 | 4.6 |
| 3. Reused buffers, shorter rows for caught moves, and full pages written at once | 5.6 | 1.4 | 6.7 | 1.6 | 3.5 |

A receiver's follower spent 8.6, 7.2, 7.4 and 7.2 on applying. A move now makes one put and one delete at the sender, and one look-up and
one put at the receiver, where it made seven operations, or more if a batch caught it. The larger gain from step 1 was the leader's, which keeps jobs in
place of their ids ([runs.md](runs.md)).

| Question | Options | Choice and reason |
| --- | --- | --- |
| A job in memory | Columns by slot; or an object | An object. A move touches most of one job's fields at once, which columns would spread over many cache lines. Slots would also have to be stored, to mean the same on every replica |
| Transfers | A row each; a row for a run, with a bitmap; or in the job's row | In the job's row. A batch that catches a move must write that row anyway, so the transfer costs no operation, and an abort splits nothing |
| Episodes | A row each; links between leaves; or packed in the job's row, and stored ten to a page | Packed. Links would make an old envelope walk the whole chain. Keeping only the last visit in the row would help only a zone as young as a benchmark's |
| Small states | A row each; in memory; or 16 neighbouring arrivals to a row | Pages. A drain erases whole pages without reading them. A lone move rewrites one, of 32 KiB at most. A rewritten page is deleted first, so that the purge finds it |
| Confirmations | By id and hash; or by leaf | By leaf: three varints a job, and no string to look up |
| Old rows | Convert them; or stay able to read them | Old episodes and states are the same rows that an Abort or a big state still gets. Only transfers move, in the first batch |

**Wrong guesses.**

- We expected step 1 to remove most of the cost. But applying, on all six replicas, had been only 50 of a move's 465 µs, and the compilers 134.
- The optimising compiler compiles each loop over a run two to four times, so we tried `-XX:-UseOnStackReplacement`. It cut that compiler from 120 to 78 µs, but the drain took
  as long. On 32 cores, to the end of settling, full inlining gave 4.9 to 6.4 s with replacement and 4.4 to 6.2 without, in four runs each. Halfway inlining gave 4.6 and 4.8 with it, and 4.9 and 5.0 without. So it stays on.
- Step 1 made collecting dearer. A departed job was already old, and so kept its new head and stay alive until they were old too. Step 2 changes it without pointing it at anything new.
- Hand-written encoding through `CodedOutputStream`, in step 2, was little quicker than the builders: it copies each string, and needed three buffers a row. Step 3 writes the bytes itself, and a test compares them with the builders'.

**What is left.** Applying is flat: a fifth is finding the job, a fifth its row, and a fifth hashing and appending. RocksDB's 6.7 follows
bytes, of which history is half, so files beside it would save the memtable and one compaction: about 3 µs a replica, for a second kind of
recovery, checksum and copy. We did not build that. An arrival's look-up, which nearly always misses, costs 1 to 2 µs. [A third round](off-the-loop.md) took work off the loop.

## Memory

`GrowthBenchmark`, with the launcher's flags, after 500,000 moves of 50,000 jobs in drains that never pause. MiB resident:

| Version | Leader: median, peak | Followers' peaks | CPU a move, µs |
| --- | --- | --- | --- |
| Each overlay in one array | 455, 519 | 428, 462 | 659 |
| The same, marking from 40% full, and mixed collections sooner | 399, 477 | 398, 406 | 715 |
| **Chunks that the overlays share, freed once written** | 446, 489 | 403, 417 | 656 |
| The same, with only the mixed collections sooner | 427, 502 | 392, 412 | 613 |

On a busy machine, through 3 million moves and several changes of leader, the highest peak was 462, and 435 with the second row's flags, which again
cost 9% more CPU. So the flags stayed as they were. **The floor of 512 holds narrowly, and the target of 256 is missed.** A replica
with no jobs takes 208: the class cache alone is 70. The live heap under drains was 81 to 86 before the chunks, of which the jobs are about 16.

After the second round, the same benchmark gave 446 and 493 at the leader, and peaks of 419 and 431. A job takes about 400 bytes of heap, and a move 380 to 570 of disk.
A wider window and other changes then took the leader's peak to 516. Single runs, unless several are given:

| Change | Leader: median, peak | Followers' highest |
| --- | --- | --- |
| None | 460, 516 | 441 |
| Marking from 40% full | 455, 512 | 436 |
| Keeping 5 to 15% of the heap free | 455, 513 | 435 |
| Both | 437, 498 | 423 |
| **A block cache of 16 MiB, not 32** | 444, 497; 437, 500; 438, 493 | 412; 422 |

The smaller cache adds no flag, and we saw no cost in CPU, though the machine's drift would hide a tenth. The margin is still only 12 MiB.

## Erasing

A deleted value stays in RocksDB's files until a compaction meets it, and in the log until its segment goes.

| Option | Why not, or why |
| --- | --- |
| Rewrite every file, more often | The cost grows with history |
| A column family for states | It needs a migration and atomic flushes, and saves only the merge of level 0 |
| Strike states from the kept log | A member that returns must hash each state to reach the same verdict |
| **Compact the key ranges that had deletions, every 150 s, and keep the log no longer** | The cost follows the states that are held. A start or a copy knows nothing of earlier deletions, and so purges those tables whole |

The tables of active jobs and transfers are purged too, since they hold salts. The log's worst case was 270 s, and is [now 240](bugs/erasure-had-no-slack.md). It was made of three waits: a minute in the open segment, 150 s
kept, and a minute until the next round. On real processes, with one replica stopped, a state that was only in the rows left the others'
files 33 s after its move. The price is that a zone's replica needs a copy after 150 s away, and that a zone with
gigabytes of states rewrites them that often while jobs leave. A stopped replica's disk keeps what it had. For copies and damaged data, see [catching-up.md](catching-up.md#erasure-outranks-a-copy).

With states in pages, we moved one of two jobs that shared a page. Its state had left every file of the three replicas after 90 s, and the other's was still there.

## Big states in pieces

The plan was to stream a checkpoint to both zones' logs while the job still runs, with rules for claiming and erasing pieces. We cut
the *command* instead. It is applied in place of its last piece, so every check is made at once, as before, and no rule changes. The queue is in
order, so there is one unfinished command at most, and a new leader erases it. This does nothing for a big move's own blackout.

200 small moves a second, and one of 4 MiB, between two zones with no link delay. Milliseconds:

| Within a site | Log | Small moves' p99: alone, beside big ones | Big moves' median |
| --- | --- | --- | --- |
| Loopback | Whole | 38, 84 | 174 |
| Loopback | Pieces | 45, 89 | 285 |
| 500 Mbit/s into each replica | Whole | 112, 215 | 449 |
| 500 Mbit/s into each replica | **Pieces** | 31, 92 | 401 |

The third row's machine was disturbed, as its first figure shows. So pieces save perhaps 40 ms on a real network, and nothing on loopback, where they
cost the big move 27 ms for each MiB. States of up to 1.25 MiB therefore stay whole. **The target of 25 ms added is missed.** A big state takes under 10 ms of a loop's apply.
We suspected the worker's one stream and the UDP thread. [It was the socket and the collector](big-states.md).
