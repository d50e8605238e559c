# Measuring evacuations

The next target is to empty a big zone at its link's speed, with payments on time. The drill of 0.3.1 could not express that.
It had no uplink that a site's links share, no lateness, and no way to make jobs fall due together. A script beside it read lateness from the ledger, and its proxy sometimes lost packets.
[docs/drills.md](../docs/drills.md) says what the drill does now. This file says why.

But for [the baseline](#the-baseline), every figure here comes from four cores of a machine whose load was 35 to 200. They show that the instrument works.

## The uplink

A packet meets up to three caps: its site's uplink, its link, and the receiver's uplink. The simple way is to book a place in all three when the packet is sent.
But a far sender would then book the receiver's cap 170 ms ahead, and a near one would queue behind that booking while the line stood idle. So a packet joins each queue only when it gets there (`Flights`).

- Loss comes after the sender's uplink, so a lost packet has used its share. With 1% loss and 28 bytes of headers on 1,200, states can fill 96.7% at most, before the product's own framing.
- A queue is served by the packet's own time, and judged full by the real time. A proxy that is late therefore wastes no capacity, and drops nothing that the cap had room for.
- A site's loss is one chain of bursts over all of its links.

### Is the proxy the bottleneck?

`UplinkBenchmark` sends single datagrams of 1,200 bytes from one process to four, with a delay of 340 ms one way. Rates are in Mbit/s with headers, over 10 s. In these runs the proxy's thread had a core to itself (`taskset` on the thread).

| Cap / offered | 0.3.1 delivered | Now delivered | Now: lost, and the longest lag |
| --- | --- | --- | --- |
| 150 / 300 | 150.0 | 150.0 | 0; 24 ms |
| 1,000 / 990 | 987.5, with its thread saturated | 990.1 | 0; 7 ms |
| 1,000 / 1,200 | 924.7 | 1,000.0 | 0; 7 ms |
| None / 1,500 | 699, and 173,431 packets lost | 1,499.6 | 0; 61 ms |

The old proxy was at its limit at 1 Gbit/s, and got slower past it. Worse, it fell behind silently until its socket overflowed: in the third row it lost nothing and reported nothing. The report now counts late packets too.

| Change | Most that one gate delivered, of 1,500 offered, with no core of its own |
| --- | --- |
| None: 0.3.1 | 851 and 1,003 |
| Due packets are sorted by recipient, so that the kernel takes them in rows; three legs in one heap | 1,215 |
| Slots of 0.1 ms replace the heap, and ways are cached; without the sort | 1,306 and 1,212 |
| Both | 1,419 to 1,523, in five runs |

A profile showed half of the thread's Java time in the heap's comparator. It was missing the cache on 34,000 packets in flight. I had guessed that system calls were the cost. They are half of what is left.
The thread still looks 90% busy at 1 Gbit/s, since it batches more as it falls behind. So judge it by its lag, and not by its CPU.

Two limits remain:

- **It needs most of a core.** Without one of its own, on this busy machine, it lost up to 9,000 packets in a million at 990 Mbit/s in four runs of five, and lagged by up to 0.5 s. At 1,200 it once lost 108,000. `/proc/PID/task/TID/schedstat` showed that it waited for a core 30 to 45% of the time. The old proxy lost none at that rate in two such runs. I do not know why; it never slept, and so may have kept its core. A socket holds only some 35 ms at that rate when `net.core.rmem_max` is 4 MiB. Such a drill fails, and says why.
- **It is slow until it is compiled.** Hit with 500 Mbit/s in its first second, it lost thousands of packets, as the old one did. The scenarios' warm-up comes first.

If a quiet machine shows losses, the next step is to send on other threads than the one that reads.

### What the TCP relay hides

The drain's pace will be compared with a reliable stream under a library's congestion control. That is fair only if the stream runs over UDP, as QUIC does, and so meets the same queues and losses. The relay of gRPC is no model of TCP:

- Each side's TCP talks to the proxy over loopback. So there is no slow start, no congestion window and no delay from a resend. A fixed window of 6 MiB is the only limit, which is 296 Mbit/s for a connection with 170 ms each way.
- Caps never drop its bytes. They make it wait, which is perfect congestion control for nothing. Its headers are not counted.
- `loss` takes whole gRPC messages, which real TCP never does. That is harsher for a small message, and far milder for a big one.
- A connection stops reading while its last bytes wait in a queue. Behind a full queue of packets it gets about one batch of reads every 50 ms, so it does not compete as TCP would.

Over UDP, three things still differ from a real path. The queue holds 50 ms, which is less than the longest round trip, and that costs a controller that waits for loss more than one that paces. It drops from the tail, with no ECN. Packets leave in bunches 0.2 ms apart, which blurs a bandwidth estimate that is taken from the gaps between them.

## Lateness

A step's due time is worked out from the job's own delays, from the start of its schedule. Reading the sink's `next_due_ms` was simpler, but a sink that put off due times would then look punctual.
It also makes the older script, which does read `next_due_ms`, an independent check. On that script's scenario with 10,000 jobs, on 0.3.1:

| | Steps | p50 | p99 | p99.9 | Max, ms |
| --- | --- | --- | --- | --- | --- |
| The drill's `lateness_ms` | 373,087 | 97 | 289 | 627 | 2,160 |
| The script, over the same time | 373,087 | 97 | 289 | 627 | 2,160 |
| The script, over its own 75 s | 326,205 | 96 | 280 | 593 | 2,160 |

The run ends at the drill's last count of payments, since copying the evidence then loads the sink. Durations go in a histogram of milliseconds, because jobs that cannot keep up may owe billions of steps.
A worker holds the step of a slow job for up to 250 ms, to share messages. That is real lateness, and it takes half of a target of 0.5 s.

## Falling due together

A job has no clock, and its schedule begins when the sink takes its Create. So its first delay must be in its first state, before the run's start is known and before the Create's latency is.

| Option | Verdict |
| --- | --- |
| The job reads a clock or a file | Not built. A replay must give the same delay, and the checks rest on that. |
| Create at full speed, and guess when set-up will end | Not built. A full window of requests is a second or more of latency, and all of that becomes error. |
| A fixed pace of 400 jobs a second for each core | It overloaded four busy cores. Jobs fell due up to 4.6 s after the instant, which was nearly all of the 4.9 s that the cut-off seemed to take. |
| Half of the speed that set-up has just reached | Kept. The error was 257 ms at the median and 2.2 s at most, mostly while the JVMs were still compiling. |

The error cannot be removed, so the report gives it. `all_paid_ms` includes it and `latest_ms` does not, and the truth lies between them. Distrust a run in which they are far apart.

## Other builds

An older build's stand-in job refuses states with a due time or churn. Putting the new class first on its class path would void its start-up cache, and so change its speed. Its workers load the drill's job from a jar instead, under another kind. All jobs of such a run have that kind, so that each build sees one kind.
A job without the new terms has the same state and payments as before, so old records can still be checked.

## The scenarios

- "Meanwhile" is computed for each drain. A scenario cannot know how long its drain will take, and the quiet time after a fast drain would otherwise dilute the p99 of other moves.
- The drained zone's jobs pay once a minute. With the other zones' that is about 5,000 payments a second at a fifth, a little over a fifth of the estate's 20,000.
- The other zones hold few jobs, which keeps set-up short. So the receivers are emptier than in the estate.
- A cut-off has its 300,000 jobs at a fifth too. A quarter are the drained zone's, in the mix of sizes, and the rest are small.
- Bytes written come from `/proc/PID/io`, until every move has settled. Compaction and erasure after that are missed, so check a design that puts off its writes in another way too. `big-states` with 200 jobs gave 14.8 times on 0.3.1, where 1,000 jobs and another script had given 18.
- A replica's heap was sized for three times its zone's states once the zone passed 200,000 jobs. That would have been 11 GB each in `cut-off`. States are on disk, so that term is now capped at 1 GiB.

## A million jobs

I checked a made-up record of a million drained jobs in the mix, with 17 GB of states, 3 million records and 6.5 million payments. It took 60 s on six threads, in a heap of 2 GiB, and 323 s of CPU. [Real clusters](a-million-jobs.md) of that size were drilled later.

## The baseline

Each scenario ran once on 0.3.1 and once on 10f90e59, which has the new rules for restores and an off-site log, and no speed work. They ran in turn, at a fifth, on a quiet virtual machine with 32 AMD EPYC cores:

```sh
./custody scenario NAME --seed 8101 | ./custody drill - [--build ../custody-0.3.1]
```

Each cell has 0.3.1 first. Every run kept its promises, and the proxies lost no packet. Times of moves and stops are over their floors.

| | `evacuation` | `cut-off` | `sick-zone` | Floor |
| --- | --- | --- | --- | --- |
| 200,000 jobs with 3,430 MB, drained in, s | 71.8; 89.5 | 85.6; 84.5 | 259.1; 259.9 | |
| Share of the uplink, % | 38.2; 30.7 | 32.1; 32.5 | 70.6; 70.4 | 70, or 60 when sick |
| Stop, p99 at 256 B, ms | 697; 807 | 1,595; 874 | 3,393; 3,224 | 300 |
| Stop, p99 at 64 KiB, ms | 1,662; 1,438 | 1,209; 1,548 | 2,795; 3,053 | 300 |
| Stop, p99 at 4 MiB, ms | 1,424; 1,478 | 2,237; 1,714 | 10,562; 8,893 | 300 |
| Latest payment in the drain, s | 2.3; 2.3 | 13.9; 11.9 | 7.8; 7.8 | 1.5 |
| Other moves' p99, ms | 421; 678 | 898; 480 | 384; 443 | 150 |
| 300,000 due at once, all paid after, s | | 12.9; 10.6 | | 10 |
| Bytes written, over the moved states' | 30.7; 28.7 | 26.8; 27.1 | 42.9; 42.8 | 12, for states of 1 MiB |

These are single runs. The same drain took 71.8 s and 85.6 s on 0.3.1 in the first two scenarios, so they show no difference between the builds. The bytes include the other moves and the payments. `big-states` has not run at full size.

The machine was about 30% busy over each whole run. The sick zone, whose link is the limit, already meets its floor for the share. So the healthy drain is probably held back by its windows and its pace, and not by CPU.

## After the first speed work

`evacuation` ran at a fifth on seeds 9301, 9302 and 9303, alternately on 0.3.1 and d5691780, on a machine that ran nothing else. Both used the newer drill. Every run kept its promises.

| | 0.3.1 | d5691780 | Floor |
| --- | --- | --- | --- |
| Drained in, s | 95.0, 104.8, 100.5 | 50.1, 56.2, 93.4 | |
| Share of the uplink, % | 29, 26, 27 | 55, 49, 29 | 70 |
| Stop, p99 at 256 B, ms | 912, 1,598, 942 | 657, 565, 682 | 300 |
| Stop, p99 at 64 KiB, ms | 3,717, 2,956, 3,114 | 588, 682, 701 | 300 |
| Stop, p99 at 4 MiB, ms | 1,350, 1,320, 1,359 | 987, 1,403, 929 | 300 |
| Latest payment, s | 11.7, 9.4, 8.0 | 1.76, 1.53, 1.55 | 1.5 |
| Other moves' p99, ms | 6,831, 4,779, 3,648 | 1,070, 672, 877 | 150 |
| Bytes written, over the moved states' | 29.7, 28.0, 28.6 | 11.7, 11.3, 9.5 | |

The last run of d5691780 waited 1,768 s for the host's CPUs, and the others at most 32 s. That probably explains its slow drain, but it was not repeated.

Release 0.3.1 did far worse here than in the baseline, whose other moves had a p99 of 421 ms. We do not know why. The seeds and the drill both differ, so this comparison may flatter the new build. Against the baseline, its other moves are slower.

## Shortly before 0.4.0

These ran on two virtual machines, each with 32 AMD EPYC cores, one disk and no other work. The seeds were new. Release 0.3.1 ran under the newer drill, with `--build`.
We planned three alternating pairs for each comparison, and **got one pair for each**. Our own time limits ended three runs before their reports. That left time for only one evacuation on 0.3.1.

### Moves on long, lossy links

Three zones hold 3,000 jobs each, in the mix of sizes up to 256 KiB. Their round trips are 90, 235 and 340 ms, and 20, 90 and 235 ms to the sink. Every link loses 3%.
Jobs and destinations are drawn evenly. Moves arrive at random, at 30,000 a minute for 25 s, with no warm-up traffic. The drill first waits for the new build's replicas to warm themselves up, which took 30 s in the paired run. Release 0.3.1 has no such step.

| Seed | Build | Handoff p50 / p99 / max, ms | Waited for the host's CPUs, s | Note |
| --- | --- | --- | --- | --- |
| 61701 | 0.3.1 | 358 / 664 / 984 | 241 | |
| 61701 | 89e02753 | No report | 485 | Ended at 130 s, unchecked. Four replicas were not warm after 45 s |
| 61702 | 0.3.1 | 378 / 1,167 / 1,830 | 395 | |
| 61702 | 89e02753 | No report | 156 | Ended at 130 s, unchecked |
| 61703 | 0.3.1 | 252 / 449 / 928 | 0 | |
| 61703 | 89e02753 | 252 / **379** / 755 | 1 | |
| 61701 | 337b3c0e | 255 / **380** / 749 | 5 | On the second machine |

Both finished runs of the new builds meet the floor of 400 ms. Every finished run kept its promises. The host starved the first four runs, so do not compare those with the others. The two lost runs might well have missed the floor.

**Wrong guess.** Fetching the lineages takes about 58 s. We blamed the links, removed their delay and loss 3 s after the last move, and set the time limit to match. The fetch took just as long.

### Evacuation at a fifth

Release 0.3.1 ran first, on seed 61711. Then 337b3c0e ran on 61711, 61712 and 61713. Every run kept its promises, and the proxies lost no packet. Times of stops and moves are over their floors. A row for several sizes gives the worst p99 among them.

| | 0.3.1 | 337b3c0e | Floor |
| --- | --- | --- | --- |
| Drained in, s | 71.3 | 45.8, 47.7, 40.7 | |
| Share of the uplink, % | 38.5 | 59.9, 57.5, 67.4 | 70 |
| Stop, p99 up to 2 KiB, ms | 532 | 588, 614, 489 | 300 |
| Stop, p99 at 16 to 256 KiB, ms | 1,907 | 589, 554, 489 | 300 |
| Stop, p99 at 1 MiB, ms | 866 | 492, 488, 460 | 300 |
| Stop, p99 at 4 MiB, ms | 1,284 | 1,256, 811, 750 | 300 |
| Latest payment, s | 2.76 | 1.62, 1.02, 1.06 | 1.5 |
| Other moves' p99, ms | 352 | 612, 601, 614 | 150 |
| Bytes written, over the moved states' | 30.8 | 11.5, 11.4, 12.5 | |
| Waited for the host's CPUs, s | 8 | 19, 20, 60 | |
| Packets that the proxies delivered over 10 ms late, % | 0.04 | 0.2, 0.7, 1.9 | |

**Every run missed the floors for the share, the stops and other moves.** The latest payment met its floor in two runs of three. **Other moves' p99 is worse than on 0.3.1,** and small states stop for about as long.

This build still left a new file of states unswept for 75 s, so the receivers punched their holes after the drain. That wait delayed erasures, and c0983f5e removed it. We have not measured an evacuation since, and it may be slower.

### What the disk did

We sampled `/sys/block/vda/stat`. Each figure covers 5 s of the drain.

| Run | Written, MB/s | Mean time of a write, ms |
| --- | --- | --- |
| 0.3.1 | From 1,155 to 1,774, with no slow stretch | 1.1 to 4.7 |
| 337b3c0e, 61711 | **437, 430, 538,** 909, 920, 893, 1,010, 603, 490 | 5.3 to 6.1 where bold, otherwise 0.7 to 2.9 |
| 61712 | **431, 444, 479,** 564, 932, 881, 1,000, 831, 580 | 6.7 to 7.2 where bold, otherwise 0.6 to 2.9 |
| 61713 | 829, 890, 876, 862, **560, 646,** 931, 796 | 3.3 to 4.1 where bold, otherwise 0.5 to 1.0 |

Each run of the new build met a slow stretch of 10 to 15 s. Yet the same disk took three times as much from 0.3.1, so a fixed limit on its bytes a second is not the cause.
The cause may be the way that the new build writes or frees space. It may also be the order of the runs: 0.3.1 had a fresh disk, and each later run followed the deletion of the one before. A limit that allows a first burst would fit too. To tell these apart, run the new build first, and 0.3.1 after it. [Later experiments](slow-disk.md) found part of the cause.

### Instructions

`instructions --seed 61704 --seconds 15` ran on 337b3c0e. All 249,169 instructions were acknowledged, and none was doubled, lost or reordered. They were paid in 275 ms at the median and 452 ms at p99. Handoffs had a p99 of 369 ms meanwhile.
Our time limit ended an earlier run, on 89e02753, while it checked its record.
