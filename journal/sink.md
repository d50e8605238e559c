# The sink's speed

**Problem.** One Raft group takes everything: 33,000 payments a second from 2 million jobs, and in a drain
300,000 records and 150,000 first payments as fast as zones can send them. All of it is decided on one thread,
and the ledger only grows.

The figures are CPU time on a 32-core EPYC VM that other work kept overloaded, so they are upper bounds.
`LedgerBenchmark` (in history, "Measure the embedded ledger's cost as it grows") applied payments of 2 million
jobs in scattered order to one replica's rows, without Raft or sockets.

## The first layout did not last

Jobs were read from RocksDB, and payments were keyed by job and step.

| For each payment | First layout, 256 MiB of block cache | Now, 32 MiB and the job cache |
| --- | --- | --- |
| CPU on the loop | 22 µs | 4.2 µs |
| CPU of the process, the benchmark's own included | 42 to 45 µs | 17 to 22 µs |
| Bytes written, at 2, 4 and 6 million payments | 734, 871, 1,397 | 590, 754, 1,092 |
| The same, from 8 to 24 million | not run | 941 to 1,033, with no trend |
| Memory from 2 to 24 million | not run | flat within 2%, with the 2 GiB heap touched |
| Opening the rows | 22 ms at 6 million | 33 ms at 24 million |

At 22 µs the steady load alone took 73% of the loop. Two changes fixed it, both in "Append payments by
sequence, and keep the sink's jobs in memory".

**Jobs are cached whole.** Each pays once a minute, in turn, which is the worst case for a cache that holds
only some. A `HashMap` of messages was the obvious choice and was not built: it would be over ten million
long-lived objects, with one row in 60 replaced every second, and a full collection would outlast the 400 ms
election timeout. A cache kept the encoded rows in a few large arrays and rewrote them in place, [until later](#jobs-as-objects). It fills as jobs
are read, so a start takes no longer, and followers are warm because they apply every entry. A replica that
has just started pays the old price for a minute.

**Payments are appended.** Keyed by job, each lands in the middle of all history, which compaction must rewrite
for ever. Keyed by sequence, old files are left alone. A payment links to its job's one before, and every
64th step is indexed, so finding any step takes at most 64 reads, and a repeat of the last one takes one.
Readers gained too: they can follow the ledger from the last sequence that they saw. The periodic rewrite of
all files, which erases job state in zones, is off at the sink.

That order had a cost that was not foreseen. A reader slower than the payers never reaches the end, and a
drill on a saturated sink was still copying after three minutes. The client and the drill now stop at the count
that they saw first.

## A backlog fed itself

With the sink starved of CPU, a profile put a third of the loop in looking up steps that were already
paid. Workers resend a batch after 750 ms, each copy joined the queue, and that made the next batch slower.
A resend now shares the answer of the request that is still waiting (`Payers`). The sink still logs a copy
that arrives after the answer has left.

## A drain

Advances and payments wait in separate queues, and each entry takes up to 128 KiB from both. One of the four
entries in flight is kept for advances, so they wait for no queued payment, and payments never starve.

Moving 150,000 jobs in bundles of 500 (each Seal twice, its Admit and a first payment) took 1.6 to 1.8 s of
the loop, and 0.6 s of the thread that hashes and checks proofs. The aim was 1.5 s. The profile is flat:
reading the job cache 28%, noting rows for the writer 24%, writing the cache 13%, signatures 8%.

## Measuring it alone

`SinkBenchmark` starts three replicas with the launcher and plays the zones and their workers over TLS: it creates
jobs with real certificates, and offers each rate for 20 s within a worker's window. Every 10 ms it also times
an advance and a first payment. All of it shared 8 cores and one disk, on a machine whose other cores were overloaded.

```sh
./custody --version && mvn -q -pl cli -am -Dquick test-compile
java -cp "cli/target/test-classes:cli/target/lib/*" custody.cli.e2e.SinkBenchmark \
  ./custody /tmp/sink 1 40 2000000 33000 33000 33000 33000 100000 400000
```

The runs below also had `CUSTODY_AOT=off` and `-XX:ActiveProcessorCount=8`.

## First payments waited behind periodic ones

At full size on one saturated machine, blackout had a p99 of 5 s while handoff had 442 ms. Advances overtook
payments, and a worker sent first payments ahead of periodic ones, but the sink kept all payments in one line. Whenever
it falls behind, each worker fills its window of 1 MB. That is 400,000 payments from 40 workers: 5 s at 80,000 a second.
Past 32 MiB a first payment was refused too, and was sent again only after 0.75, 2.25 and 5.25 s.

A drill with 6 workers that saturate the sink showed it: blackout p50 1,042 ms at a handoff p50 of 180. Now a
request says that it holds first payments, and the two lines take turns (aa60667). Only 1 MB is handed to the log's queue at a time.

| 40 zones, 400,000 jobs, saturated | Payments a second | First payment p50 / p99, ms | Advance p50 / p99 |
| --- | --- | --- | --- |
| One line | 198,000 | 1,736 / 2,363 | 48 / 139 |
| Two lines | 197,000 | 77 / 190 | 43 / 134 |

The one-line sink was the older f4fd3a6, with the same JVM flags. The 6-worker drill, run again, settled nothing: the
machine was busier and paid half as fast, with blackout p50 935 ms at a handoff p50 of 490. We did not see the backlog
in the full-size run itself, so it is the likely cause there and not a proven one.

Strict priority was not built, since creating a million jobs would then stop all periodic payments. Nor do first payments
join the advances' line, where a drain's would delay every move.

## A zone's heap did not suit it

The launcher gave the sink a zone's flags: 1 GiB, of which 48 MiB young. Nobody had run 2 million jobs on them.
The leader paused 1,128 times in under three minutes, and under a flood its heap grew to 995 MiB.

| 2 million jobs | Load average | Leader's pauses | Advance p99 at 33,000 a second, after the first 20 s | Most a second |
| --- | --- | --- | --- | --- |
| A zone's flags | 64 to 88 | 1,128 | 59, 63, 65 ms | 117,000 |
| `-Xms1g -Xmx4g`, 512 MiB young; profiled while saturated | 60 to 73 | 164 | 19, 18, 14 ms | 142,000 |
| **The same from a tenth of the machine's memory, never shrinking** (3ce688a) | 34 to 36 | 110 | 17, 17, 8 ms | 196,000 |

The load fell between the runs, so the last column overstates the gain. The second row was dropped because its `-Xms`
stopped the JVM from starting with a lower `-Xmx`. ZGC, at 400,000 jobs, had a p99 of 30 ms against G1's 27, and took
3.9 GiB against 1.0. A replica now takes 1.4 GiB at 33,000 a second, and a flooded leader 2.7.

## When to shard

| Jobs | Offered a second | Paid | CPU a payment, each replica | Advance p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 2 million | 100,000 | 100,000 | 10 µs | 4 / 35 |
| 2 million | 400,000 | 196,000 | 10 µs | 47 / 135 |
| 20 million in 200 zones, default cache | 33,000, just after creating them | 33,000 | 45 µs | 29 / 548 |
| The same | 333,000, twice | 43,000 and 54,000 | 43 and 33 µs | 419 / 1,480 and 226 / 443 |

Creating the 20 million took 270 s and under 2.7 GB on each replica. They were not run with a cache that holds
them (3 GB). At 142,000 a second the leader's loop took 0.65 of a core and compaction 0.84, so more cores would give
one sink little over 200,000. Nearly half of the time in applying payments is reading the job, which misses the processor's caches.

So one sink suits about 6 million jobs that pay every minute, at half its limit, and **20 million need four**. Disk
may come first: at 130 bytes a payment, 2 million jobs write 370 GB a day, until they are [archived](archive.md).

[shards.md](shards.md) is how it was divided.

## What a moved job costs

**Problem.** The sink was 22% of a drain's CPU, and its loop is in series with every "done". On each replica a move parsed and encoded the
job's row twice and put four rows, and its Seal was logged and hashed twice. The aim was 300,000 records in a second.

`SinkBenchmark` now has a load called `drain`. On the 8-core VM that ran it, one build took 2.7 and 3.9 s, so small changes were measured with a
throwaway harness as well: one thread decodes and applies prepared entries to real rows, for 150,000 jobs, with no Raft or sockets. Times are medians of
six warm passes on a busy 32-core EPYC VM, and vary by a fifth. The bytes do not vary.

| For a move, on one replica | Rows put | Logged | Allocated | Decoding | Applying | All threads |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4 | 383 B | 7.9 KB | 3.1 µs | 4.5 µs | 16.8 µs |
| Hashes in pages, and a sealed job's row held back | 1 | 383 B | 6.5 KB | 3.3 | 3.9 | 13.1 |
| **And the receiver leaves out the Seals** | 1 | 231 B | 5.2 KB | 2.2 | 3.8 | 11.2 |

| For a payment | Rows put | Applying | All threads | In `SinkBenchmark` at 33,000 a second: RocksDB's threads; all |
| --- | --- | --- | --- | --- |
| Before | 2 | 2.4 µs | 9.9 µs | 10.3; 40.6 µs |
| **Payments in pages** | 1 | 2.6 | 8.1 | 6.9; 38.4 |

**Pages need no migration.** 0.2.0's rows stay where they are. Payments up to a stored sequence are read from their old rows, and a job's
chain of hashes ends in a link of 0, which means the same. So there is no step at which a crash could matter. Marks and totals are
held back too, which takes three puts from every entry, and an entry is hashed where it is decoded. Those were not measured alone.

**The repeated Seals.** Four ways were weighed, and only the last was built.

| Option | Why not |
| --- | --- |
| Cache opened bundles where entries are decoded | They are still sent, logged and synced, and the cache keeps parsed records alive across collections |
| The sink's leader drops bundles that it has seen | It cannot know, without parsing them, that no job is left with no answer |
| Never carry the Seal | A lone move whose sender is cut from the sink would pay a retry, to save 150 bytes |
| Leave them out of a backlog's first try | Chosen. "Behind" already leads to a retry, which carries everything |

**What it came to.** Applying 300,000 records takes 0.56 s warm and 0.65 s cold on the 32-core machine. Through real sockets on the slower VM, with three
replicas and the load on its 8 cores, the sink alone drained 150,000 in 2.7 and 3.9 s before, and 2.8 and 3.2 s after, at 37 and 51 µs a move against 34 and 39.
A whole `drain` scenario there did not change: 24.1 and 25.2 s, at 1.21 and 1.20 ms a move, once each. The sink's rules were too small a part of it.

**Wrong guesses.**

- That rows were the loop's cost. Taking three puts of four away saved it an eighth. Its profile is flat: finding and parsing the job's row, and first touching
  records that another core has decoded. The gain was in RocksDB's threads.
- That the state machine was the sink's cost. Of a payment's 38 µs it is under half. Raft and the replicas' sockets took 13, before they shared one loop,
  and the leader's UDP thread took as much as its loop.
- With the launcher's flags the same drain took 6.0 s, twice, and 45% of its CPU was the optimizing compiler. The figures above have the drill's shallow inlining
  and huge pages. The launcher was not changed, since the two were not told apart, or tried on separate machines.

## Jobs as objects

**Problem.** A drain allows each replica about 10 µs a move, and at 40 zones the sink's payments take a fifth of the CPU that a move may cost. Each record and payment still parsed its job's row and built it again.

Figures are from an 8-core AMD EPYC virtual machine whose speed drifts by a quarter, so work that did not change is given beside them.

| A follower in `custody scenario drain`, µs a move, by async-profiler | Applying advances | Decoding, unchanged | Sorting, flushing and compacting rows |
| --- | --- | --- | --- |
| Rows cached as bytes | 5.7 | 3.1 | 5.4 |
| **One object for each job, changed in place** | 2.9 | 2.3 | 3.1 |

So about a third of the loop's work went. The objection to objects, above, was to ten million of them and to their churn. A job is now two objects that are never replaced, with names that are shared, in buckets that are made once.
Young collections with 2 million jobs take 2 to 7 ms. A zone also asks to be answered by leaf, in three columns, which it logs as they are. That was not measured alone.

`SinkBenchmark ./custody DIR 1 4 600000 drain drain due due` drains 150,000 four times. In `due`, each job also pays as it arrives. The figures are seconds, and µs of CPU a move for each replica, leader included.

| | Cold | Warm | All due, first | All due, second |
| --- | --- | --- | --- | --- |
| The compiler's defaults | 2.31, 31.5 | 1.69, 22.5 | 2.76, 34.0 | 2.13, 23.4 |
| With huge pages | 2.43, 32.1 | 1.70, 23.0 | 2.83, 34.6 | 2.14, 24.2 |
| And shallow inlining | 1.85, 18.7 | 2.03, 22.3 | 2.77, 28.2 | 2.50, 25.9 |
| The launcher an hour later, with the faster carrier and the heap below | 1.45, 19.8 | 1.02, 13.3 | 2.12, 27.8 | 1.50, 17.8 |

So the launcher's slow cold drain came from inlining, not from pages. **The aim of 10 µs is missed.** With every job due, a follower took 18 and the leader 36, of which its UDP thread had 9.

### A payment's row

At 2 million jobs, compactions were the largest cost of a payment: 6.8 µs of a follower's 18. Every job's row changes once a minute, so each round of compaction rewrote the whole table. A throwaway harness paid 6 million steps into real rows, with the four layouts side by side.

| For each payment | Compacting | Bytes written |
| --- | --- | --- |
| It rewrites its job's row | 5.0 µs | 1,095 |
| The same, with files cut between tables | 5.1 | 1,076 |
| **It rewrites a row of 30 bytes, in a table of its own** | 4.0 | 678 |
| The same, with files cut between tables | 3.5 | 643 |

We expected the small rows to save 5 µs, and they saved 1: a compaction pays for each key, more than for its bytes. They stayed for the disk's sake. Cutting files was not worth another option.
A job that is not in memory now takes two reads, so after a start a replica reads its jobs in order, a thousand with each entry.

In `SinkBenchmark` at 33,000 a second, a payment went from 28 to 33 µs on each replica to 21 to 26, but unchanged work was a quarter cheaper in the second run too. About half of it is the cost of entries and packets.

### Weighed and not built

| Option | Measured or computed |
| --- | --- |
| Parse records by hand | Protobuf takes 0.36 µs a record, so at most 2 µs a move in all processes together |
| Touch a request's jobs in a tight loop first, so that cache misses overlap | 1.1 µs a look-up became 0.6, among 2 million. That is 4% of a payment, for code that exists only to defeat the compiler |
| Write jobs' rows seldom, and redo them from the payments at a start | It saves most of the compacting, but a start would replay minutes of payments |
| Let an Admit wait for the next entry | A lone move costs a follower 0.26 ms, of which signatures are 0.06. It could save 0.5 ms of a move's 22, and would delay first payments |

## Memory that kept rising

In a [soak](separate-machines.md#a-soak) the sink grew by 20 MiB a minute. We suspected RocksDB's filters and glibc's arenas. A run with native memory tracking, which also read the heap's own resident pages, cleared both:
over 13 minutes at 15,000 payments a second, all that is not heap stayed between 177 and 226 MiB, while the heap's pages rose from 762 to 940. The heap began at a tenth of the machine, and the collector does not look at old garbage until about half of it is full.
Each replica also made a second, unused cache, for a migration that it did not need: 85 MiB.

| Heap | Result |
| --- | --- |
| A zone's ratios, with 256 MiB young | The ratios leave no room for the young generation: five pauses a second, and marking without end |
| Half to 60% free after marking | Level, but a burst or a catch-up left a follower at 1.7 to 2.2 GiB |
| **The same, and no growth for frequent pauses** | With 500,000 jobs, a follower stayed between 547 and 614 MiB for six minutes, floods included |

With 2 million jobs at 33,000 payments a second, each replica stayed between 1,096 and 1,149 MiB for nine minutes, but for one that took a single step to 1,350. The likely cause is a marking that
counted a full young generation as in use. The soak with moves was not run again.

A leader that is flooded still holds what its callers have sent, 1.9 GiB in that run, and gives it back only when it next marks.

## A drain, again

**Problem.** A whole drain of 150,000 should take 1.5 s, so the sink's 1.45 s alone had to halve.

Profiles of `SinkBenchmark ./custody DIR 1 4 600000 drain drain due` on 20 cores showed the leader's loop three quarters busy, and 58% of it in applying advances. A third of that
was finding jobs, a quarter was making their rows, and a fifth was four `Head` messages a move, made only to be compared and dropped.

Each change is judged by its own methods in the leader's profile, in µs a move. The second profile was taken on a busier machine, where the unchanged decoder took 1.36 times as long, and is scaled by that.

| Change | Before | After |
| --- | --- | --- |
| The row is encoded from the job's fields | 0.68 | 0.23 |
| `Succession` judges the job itself, as a `ChainEnd` | 0.71 | 0.57 |
| A request's jobs are touched in a tight loop first, so that their cache misses overlap. The table above had rejected this | 0.83 | 0.66 |
| All of applying | 2.63 | 2.12 |

Then side by side, once each, at a load of 60. Cells are seconds, and µs of CPU a move for each replica.

| | Cold | Warm | All due |
| --- | --- | --- | --- |
| f188fa38 | 1.37, 21.9 | 1.17, 21.8 | 2.45, 35.4 |
| These, and QUIC's messages parsed from their array | 1.10, 19.1 | 0.99, 20.2 | 2.02, 32.1 |

**That is a fifth, and not a half.** We expected the heads to be the cost. Without them the same time showed in the first read of each record's fields: a parsed record is a dozen cache lines, which another core wrote.

| Weighed and not built | Why |
| --- | --- |
| The decoder lays records out in columns | It would save about a fifth of the loop, and make the decoder, at 2.4 µs a move, the next bound. The sender's loop takes three times as long as either |
| Fewer markings | The heap is kept at twice what is live, so G1 marks after every fourth young collection, for 2.8 µs a move on other cores. A higher threshold would let a small sink grow to 600 MiB |
| Columns in the worker protocol; lazy removal of alarms | In a cold drain the sender's worker's one busy thread took 3.2 µs a job, or 0.5 s, and a receiver's 7, with 7 s of periodic payments included. No method was over 0.7 µs, and half of a receiver's CPU is its compilers |

At 6e19ce98, with the state's second thread and a load of 50, the same run gave 1.21 s and 16.2 µs cold, 1.00 and 14.0 warm, and 1.91 and 27.8 with every job due.
