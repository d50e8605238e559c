# Speed: where the time went

The first end-to-end version is commit 3835439 (measured at b4fcfa7, on the Raft core that MicroRaft later
replaced). It drained 150,000 jobs in 7.8 s, and could not run 40 zones on one machine at all. Today's
figures are in docs/performance.md. Single runs below, unless a range is given.

## The compiler was the biggest process

We expected signatures or fsync to lead the first profile. The optimising compiler did: every one of 15
processes compiles the same Netty, gRPC and protobuf code. One drain on 8 cores, CPU seconds of all processes:

| JVM flags | All threads | Compiler | Loops | Drain |
| --- | --- | --- | --- | --- |
| Defaults | 142 | 50 | 23 | 23.3 s |
| Quick compiler only | 129 | 0.5 | 43 | 22.3 s |
| Inlining to depth 5, 60 bytes | 106 | 12 | 25 | 18.7 s |
| Inlining to depth 3, 35 bytes, few loop passes | 90 | 7.5 | 22 | 15.7 s |

Each row ran on a different machine, and those differ by up to 30%, so only the compiler's share is
reliable. Shallow inlining cost the loops nothing that we could measure, so local clusters use it. With 40
zones each replica handles only 25 records a second, and uses the quick compiler alone. Lowering the compiler's
priority changed nothing (p99 540 and 581 ms, against 500 and 587).

## A drain is bound by one thread's cache misses

The sender's loop spent 35 µs on a move on those machines, and 26 µs on the 32-core one, with no single hot
method: a quarter was hash lookups, stalled on memory. What helped:

- `ByteString.hashCode` is a polynomial in 31, so keys that end in a counter collided about eight deep in the
  row overlay. It now uses Murmur3.
- A drain took jobs in hash order. In order of arrival it reads their states in disk order.
- Records are stored 16 to a row, since a RocksDB row costs about 3 µs whatever its size.
- Counters are updated once for a bundle, not once for a job.
- A parallel collector, where a process has the cores, and promotion after one collection.

Together: 7.8 s to 5.1-5.3 s. Huge pages, which we expected to help most, did nothing for the drain.
The loop was still about 80% busy while the machine was 55% busy.

## Forty zones are bound by wake-ups

| Change | Ready after | Leaders elected | Cores | p99 |
| --- | --- | --- | --- | --- |
| Optimising compiler, 2 million jobs | 103 s | 1,638 | all | never settled |
| Quick compiler, bulk lanes follow express ones (200,000 jobs) | 50 s | 342 | 22.6 | 439 ms |
| Adaptive election timeout, paced dials, idle links left alone, huge pages (100,000 jobs) | 36 s | 47 | 19.9 | 403 ms |
| One network thread, Netty's buffer checks off | 33 s | 53 | 18.3 | 378 ms |

We kept the one thread and left the checks on. A move costs about 40 ms of CPU here and 0.65 ms in a drain.
The difference is messages: by our count about 50 for a lone move, each of which wakes a process whose code and data have
left the caches.

That is why p99 overhead misses its 25 ms. In the five-minute run, the p99 of a calm second is 350 to 360 ms
on a 340 ms link. But the scenario bursts every ten seconds, a machine that is 60% busy saturates, and that
second's p99 is 420 to 580 ms. Fewer messages would help. Asking only one follower to sign would save a tenth
of them, but makes every move wait for that follower's pauses, so we did not.

A later profile of 19 busy cores: the zones' replicas took 13.9, of which gRPC, TLS and sockets were 7.4, the Raft thread
with its syncs 2.9 and the loops 3.1. The sink took 3.5. In the loops no rule of ours stood out beside waking and sending.

## Jobs that move often

At 30,000 single moves a second the loop spent half of its time in RocksDB reads: a stale request was judged
twice, on each side of a barrier, and each arrival looked for a stored verdict that was not there. A refusal
that rests on a committed record now needs no barrier, a job's row says the highest epoch ever judged, and the
rows of the last 20,000 jobs to leave are cached. Before that change, and the resend fix in protocol.md, 30,000
a second collapsed to 7,000. After them three zones held 28,600, which was 1.75 times signed etcd where we need 2.

## From 28,600 a second upwards

Storage and garbage were half of all CPU there; [rows-as-bytes.md](rows-as-bytes.md) has that story. Then, on 28 cores,
one run each of 10 s after 20 s of warm-up:

| Offered | Inlining | Turns of the loop | p50, p99 (ms) | CPU a move (ms) |
| --- | --- | --- | --- | --- |
| 33,000 | Shallow | As fast as work comes | 377, 1,037 | 0.65 |
| 33,000 | Shallow | 2 ms apart when busy | 2,050, 2,980 | 0.76 |
| 33,000 | **Default** | 2 ms apart when busy | 62, 180 | 0.63 |
| 38,000 | Halfway | 2 ms apart when busy | 611, 2,559 | 0.64 |
| 38,000 | Halfway | 5 ms apart when busy | 269, 614 | 0.55 |
| 38,000 | **Default** | **Up to 8 ms apart, by how busy** (2e28749) | 209, 595 | 0.61 |
| 38,000 | The same, compacting less often | | 148, 526 | 0.58 |

These runs are noisy: the second row is worse than the first for no reason that we found. But two things held.

- **Shallow inlining was no longer free.** With rows as bytes the loop runs much more of protobuf, and `String.charAt`
  showed in the profile as a call. It now applies only where a process has under five cores to itself.
- **Longer turns pay only when they are long.** At 2 ms we saw no gain at all. A fixed 5 ms would add about 30 ms to a
  move on a quiet zone, so the stride grows with the loop's own load, from nothing at a fifth.

Checking certificates on the decoder's thread took another 6% off each leader's loop. Compact object headers changed
nothing that we could measure (drains of 4.5 and 5.5 s, against 4.5 and 5.5), and nor did twice the drain's windows (4.6
and 4.9 s).

## The drain missed its floor after all

Our own drains took 4.5 s, so we thought the floor safe. The real comparison, at d2de35d, gave 6.3, 5.8 and 5.6 s against
signed etcd's 10.3, 10.0 and 13.1. We suspected the class cache, then late compilation; turning off the one and hastening the
other changed nothing. The share of time that the sender's loop ran told us: 90% on one machine, but under 80% on the one
that missed. There it was waiting for its own pipeline.

| On the second machine, twice each | Drain (s) | Loop busy |
| --- | --- | --- |
| As it was | 5.7, 5.0 | 77%, 80% |
| Twice the entries in flight and jobs stopped, three times the least window | 4.7, 4.8 | 87%, 91% |
| The same, with no stride | 4.4, 4.4 | 94%, 90% |

We took the second row, but with entries three times as big in place of more of them, so that a zone with no backlog behaves as
before (7153f23). The stride stayed, since the highest rate has no margin to lose. The comparison then gave 5.1, 4.3 and 4.5 s.
A drained job's median handoff rose from about 150 to 230 ms in the trials.

## What this round made worse

- `timeout-race` went from 2.3 s to 3.2 s, past its target of 3. We suspected the smaller caches of leaves, tiles and copies,
  and were wrong: see the next section.
- Under drains that never pause, a leader's resident memory after 10 million moves went from 489 to 810 MiB, with 120 live. We
  guessed that regrowing the overlay's array swelled G1's heap. Keeping the array changed nothing (664 MiB at a million moves,
  against 625), so that was dropped.
- A heap limit of 2 GiB for local clusters looked free. The parallel collector filled it, so it is 640 MiB.
- On two cores of a loaded machine, `everything-killed` settled in 31 s where 30 are allowed, now that the clock includes the start of 11 JVMs.
  On two calmer cores it took 21 s. About 3.5 s of that is the first election's fixed wait, which is the part to shorten.

## After a cut, the time went to compilers and copies

A profile could not show this, since much of it was waiting. We counted instead what each leader sent, judged and settled in
every 200 ms after the heal, on a 32-core machine.

| What we saw | Cause | Change |
| --- | --- | --- |
| The compilers of two leaders alone took 2.5 cores | Full inlining had come on at five cores a process, which is what five zones get. The receiver's code is cold, and the burst ends before it is compiled | Halfway inlining at five and six cores |
| One stream came back 2.9 s after the heal | In a one-way cut a dial gets through and only the acceptance is lost. Since the redial storm's fix, such a dial was left alone for 10 s | Each round of the search sends it a heartbeat |
| The bulk lane came up to 400 ms after the express one | A hint waited up to a second for a dial that the cut had swallowed | It no longer does |
| 129,000 envelopes were sent for 50,000 transfers | The new leader, the reclaim and the new stream each queued one | An envelope is queued once |
| 17,000 were still sent twice | A reclaim followed its own envelope down the same lane, where it cannot pass it | It goes only if the envelope is lost |

With the last four changes and a cut of 16 s, full inlining gave 3.0 s, shallow 2.2 and halfway 2.4 and 2.2. So the inlining was the
regression, which only local clusters had. The rest were faults of every deployment. We changed no cache or block size.

| The whole scenario, alternately | Settled after (s) | Largest replica (MiB) |
| --- | --- | --- |
| Before | 3.41, 3.27 | 757, 749 |
| After | 2.15, 2.01, 1.90 | 632, 591, 608 |

## A drain over long links was bound by its window

The window grew while jobs queued for under 80 ms. In a fast drain they queue for about 200, so it never left its least size:
6,144 jobs in 350 ms, with the sender's loop idle for a quarter of the time. It is now a fixed number for the queues, plus what
the link holds at the drain's pace. Single runs of `drain-storm --per-minute 0` follow. Each group had a host of its own, and
hosts differ by more than most of these changes.

| Host | Inlining | Jobs allowed in the queues | Also | Drain (s) | Longest blackout (ms) |
| --- | --- | --- | --- | --- | --- |
| A | Full | 4,096 | | 7.1 | 891 |
| A | Shallow | 4,096 | | 6.5 | 804 |
| A | **Halfway** | 4,096 | | 5.7 | 719 |
| B | Halfway | 6,144 | | 6.0 | 823 |
| B | Halfway | 8,192 | More jobs stopped at once | 6.0 | 939 |
| B | Halfway | 6,144 | **No stride** | 5.7 | 814 |
| C | Halfway | 6,144 | | 5.5 | 773 |
| C | Halfway | 6,144 | **Runs of 64 jobs to a destination**, keys built without a `ByteBuffer` | 5.7 | 822 |
| C | Halfway | **4,608** | Those, and four times the cache of leaves | 5.4 | 683 |
| C | Halfway | 4,608 | Those, and no stride | 5.0 | 713 |
| C | Halfway | 4,608 | With the stride, promoting at once (1,216 MiB) | 5.6 | 736 |

We kept what is in bold. The stride is dropped only while a drain has over 1,024 jobs on their way. Runs saved no time that we
could measure, but they shorten the proofs and spare about 40% of the pages read back. The keys and the larger cache showed no
gain of their own, and were left out. On an overloaded host, a first version that believed the latest ping's round trip had blackouts
of 1.2 s, so the window uses the least that it has seen.

| Alternately, on one host | Storm (s) | Other moves' p99 (ms) | Longest blackout (ms) | Drain with no link delay, 28 cores (s) |
| --- | --- | --- | --- | --- |
| Before | 8.4, 7.2, 7.0 | 442, 401, 408 | 786, 672, 712 | 5.3, 4.9, 5.2 |
| After | 6.4, 5.8, 5.4 | 402, 404, 399 | 758, 785, 703 | 5.1, 5.3, 5.1 |

That version's least window was 4,608 too. It did nothing for the drain with no delay, so the least window went back to 6,144,
which was not timed again. **The storm still misses its 5 s.** The sender's loop is now about 90% busy, at 28 to 35 µs a move, as it was,
and is paused by the collector for 5 to 10% of the time. Its process allocates about 20 KB a move, and no one place over a twelfth of that.

At d27f02e the storm took 5.3, 5.4 and 5.8 s. The drain with no delay, run alternately with that of 4661f6f, took 4.5, 4.8 and 4.3 s at eb9fad2,
against 5.7, 4.7 and 5.1. Those ranges overlap, so we claim no gain. Three more rounds beside etcd at eb9fad2 gave 2.1 to 2.5 times signed
etcd's drain and 2.3 to 2.7 times its rate. That margin came from etcd holding less than before, and not from our holding more.

## Why twice batched etcd is out of reach

That needs a drain in about 1.7 s, or 11 µs for each move on the sender's loop. The loop takes 30 µs. A follower, which
only applies the log, takes 14. The profile is flat, but 40% of it is hash lookups waiting for memory: a move passes through
nine stages, tens of milliseconds apart, and finds its row out of the cache each time.

| Option | Expected | Why not |
| --- | --- | --- |
| Touch a batch's rows in a tight loop first, so that the misses overlap | 10% | Java has no prefetch, so it rests on loads that the compiler must not remove |
| Fold the sink's confirmation into the settlement | 5% | It ties two independent answers together |
| Shard the job table over threads | 2 to 3 times | One Merkle tree and one order of records would have to be rebuilt from the shards |

None of these was built. Only the last could reach the target, and the whole machine would then be the limit: at 0.5 ms of CPU a move,
28 cores need 2.7 s. etcd's batched mode spends 0.19 ms, with no signatures, TLS, workers or payments.

## 0.3.0 on 32 cores

The new carrier, event loop and move path were each tuned on 8 cores, with eight zones at most. They first met a quiet 32-core machine less than
an hour before the code was frozen. Every run is in docs/performance.md.

- **Forty zones did not start.** The first run took 150 s to be ready, and the drill then gave up over packets that its proxies had lost meanwhile.
  We guessed at a storm of QUIC handshakes. A profile of 12 replicas, about 40 s into a start, did not show one: the quick compiler took 39%, and
  dialling 4%. Counting leaders and sockets found the loops, which [carrier.md](carrier.md#forty-zones-on-one-machine) describes. One 40-zone drill
  on the carrier's first build would have left time to mend it.
- **The drill now counts lost packets only after set-up,** which is untimed.
- **The carrier may not be the whole cause.** With UDP blocked on every link, 40 zones did settle, but at 57 ms of CPU a move against 0.2.0's 42. That run does
  not isolate the carrier: links are blocked only as set-up ends, so every stream fell back to gRPC under load, and kept trying UDP. The worst second's p99 fell
  from 17 s to 0.5 s over the run, and was 2.3 s at its end. 18,844 of 19,897 moves were done, against 19,794.
- **Gains on 8 cores did not carry over.** A drain there went from about 10.7 to 9.0 s, and its CPU fell by a seventh. On 32 cores a cold one went from 6.53 to 6.24 s on the same machine, with
  no less CPU, and a warm one took 4.47 s, inside 0.2.0's range. We did not profile it there.
- **Blackouts are shorter.** In the uncapped storm on one machine, p50 / p99 went from 427 / 792 ms to 132 / 361. In `peak` they are 53 / 185, and the first
  payment of a due job comes 162 / 279 ms after its stop, trips included.
- **The later storm was worse:** 6.38 s, and blackouts of 309 / 777 ms. Between the two runs, 6c6da55a let the least round trip follow a route that grows longer, which widens a drain's window in a drill.
  That would explain the blackouts. But the machine differed too, each is one run, and we did not run them alternately.
- **`timeout-race` went from about 2 s to 2.8 s,** in one run. The cause was not looked for.

## What 0.3.0 did not measure again

These are of 0.2.0, at d27f02e on 32 cores. Its docs/performance.md has the rest, and the plot of p99 against rate.

| Measure | 0.2.0 |
| --- | --- |
| `full-size`, warm, for five minutes | p99 411 ms, 152 over the round trip; p99.9 478 ms |
| Highest rate held by 3 zones, a second | 33,200 to 37,800; signed etcd 14,300; batched etcd 24,900 to 32,700 |
| `drain-storm` at 30,000 a minute | On pace; p99 379 ms, and other moves 358 ms |
| `slowest` | p99 358 ms, worst 774 ms |
| Restart of a replica, from 100,000 to 30 million moves | 1.1 to 1.8 s |
| Offline check of 1,000 hops, with start-up | 0.65 to 0.79 s |
| `custody status`; `job show` | 563 to 627 ms; 654 to 670 ms |
