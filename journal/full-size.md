# Full size on one machine, from cold

**Problem.** `uneven` has 40 zones, 2 million jobs, big states and threefold bursts. Its p99 had been [5.1 s](connections.md#the-real-full-size), against a floor of 500 ms, and a move took 36 to 46 ms of CPU, against 22.
On separate machines too, most late moves were in the first two seconds.

Full-size figures are single runs of `custody scenario uneven --seconds 30` (seed 1) on a 32-core virtual machine, stopped before the evidence was fetched, so their answers were not checked.
Each second we read every thread's run and wait time from `schedstat`, and set them beside each move's `times`.

| Run | Other work on the machine | p50, p99 (ms) | Moves over 500 ms, of 14,500 | CPU a move, seconds 15 to 29 |
| --- | --- | --- | --- | --- |
| Before | 5.5 cores | 198, 612 | 362, of which 340 in the first 2 s | 35.6 ms |
| With the three changes below, and the workers' pace latched | 5 cores | 305, 973 | 2,468, throughout | 42.0 ms |
| The same changes, on a later main | Little | 189, **471** | 124, all in the burst | 37.0 ms |

The rows differ in more than our changes, so they do not say what each gained. The 5.1 s never came back, and we did not find its cause. [The latch](#a-crowd-that-never-breaks-up) is our best guess.

## The first seconds

In the first run the late moves waited for the sink: 376 to 468 ms over its round trip at p90, against 12 later. Its leader's loop ran for 593 ms of a second, and waited for a core for 371. Its UDP thread ran for 345 and waited for 512.
The zones' compilers took 3.3 cores, and the interpreter only 3% of the loops. So the machine was full, and the one process that everybody waits for got no more of it than the rest.

| Change | Its own effect |
| --- | --- |
| Crowded zones run at `nice` 19, not 8. At 8, four of their threads take two fifths of a core from one of the sink's | On an equally busy machine the sink's loop waited 137 to 164 ms a second, not 371. It is the drill's arrangement, and no gain for a deployment |
| A replica practises 270 moves in memory after it starts (`Practice`) | The zones' compilers took 0.9 to 1.0 ms a move in the first 8 s, not 4.5. It adds about 3 s to the start of 40 zones. See the table below |
| Inputs over 512 bytes are hashed by AWS-LC. The JDK uses the SHA instructions only in optimised code | Step threads went from 1.2 to 0.8 ms a move, and decoders from 1.0 to 0.9. We had expected 1.6 in all. Part of it is the stand-in job's own hash |

Practice by itself, alternately: three zones with both compilers on 8 slow cores, the first 420 moves, at 6,000 a minute.

| Overhead, ms | On | Off |
| --- | --- | --- |
| p99 | 62, 89, 119 | 128, 174, 150 |
| p50 in the first second | 33, 43, 71 | 73, 100, 65 |
| Moves over 500 ms | 0, 0, 0 | 1, 6, 2 |

There it cost each replica 2 s of compiling and 8 MiB, and ended 13 s after the start, since it rests while it has to wait for a core. It runs beside the replica, and not before it, because a restart must not wait.
It leaves sockets, Raft and workers cold: only traffic warms those. It was not measured alone on separate machines.

## Compiling everything at the start

We trained the cache on 1,200 lone moves with low thresholds, listed the 5,600 classes that training initialised, and initialised them at each start. With `AOTCompileEagerly` and `SkipTier2IfPossible` the JVM then compiles all that was hot.
We expected optimised code to halve the loops. Three zones on 8 cores, one run each:

| | Compiling before the first move, for each replica | Start and fill | Zones' loops, ms a move | Overhead p99 |
| --- | --- | --- | --- | --- |
| The quick compiler, on demand | 1.7 s | 10 s | 24.2 | 71 ms |
| Both, on demand | 3.3 s | 14 s | 29.5 | 95 ms |
| Both, eagerly | **37 s** | 54 s | 21.0 | 55 ms |
| The quick one, eagerly | Over 18 s, and unfinished | 26 s | 28.6 | 1,013 ms |

The quick compiler's share is ten times too much, probably because the JVM scans its whole queue for each method. Eight zones on 20 cores were still compiling 95 s after their start. It was never committed.
What matters more is that **optimised code saved only 13%.** A loop that wakes 160 times a second among 165 processes waits for memory, and not for instructions.

## A crowd that never breaks up

In the second run each worker's UDP thread woke 135 times a second with no moves, and not 22. Workers, proxies and the sink took 4 ms a move more. We read the cause from the code, and then reproduced it in `Wan`, but did not trace it in the drill.

While 2 million jobs are created, all 40 workers have a backlog for the sink, so each gets a fortieth of the pace. At that share a routine batch of payments, 35 KB, takes over 60 ms. That makes it a backlog, which keeps the crowd at 40.
Simulated on 100 Mbit/s at under half its capacity, a batch then takes 76 ms in place of 9, with a timer for each packet. The other two runs escaped.

| A spell of sending is a backlog only… | A batch's p50 | What failed |
| --- | --- | --- |
| If it has over 96 KiB | 9 ms | 40 senders on a link that narrows, and 39 drains into one zone |
| Or within 8 s of an overflow | 9 ms | The 39 drains |
| Within 8 s of either; within 3 s; counted while it lasts ("Let a crowd break up once its backlogs are over") | 10 ms; not read | The new test: p90 of 78, 229 and 1,140 ms. At 3 s, 39 long backlogs too |

**It is not fixed.** The equal share is the fault: senders that need little should leave the rest to others, which takes a receiver that reports rates and not a count. The last variant and its test are in the history.

## What stays missed

**The burst.** At three times the rate the machine is full. The busiest zone's loop ran for 269 ms of that second and waited for 510, and nine late moves in ten had that zone at one end. Seed 1's burst is under a second long, and other seeds' last up to three.
Young collections of 75 to 150 ms add to it. Outside the burst the overhead is 14 ms at p50, and 26 to 88 at p99.

**CPU.** The roofline for a lone move with cold caches is about 8 ms, with no payments and no drill. In the third run:

| Threads | ms a move | Wake-ups a move | Of which with no moves, ms |
| --- | --- | --- | --- |
| Zones' loops | 15.3 | 38 | About 5 |
| Zones' UDP | 5.7 | 15 | 1.5, and a burst of acknowledgements every 5 s |
| The sink, with 30,000 payments a second | 5.5 | 17 | 3 |
| Workers | 4.6 | 11 | 2.3 |
| The drill's proxies and clients | 2.8 | 27 | 1 |
| Decoders, RocksDB, collectors, compilers | 3.1 | | |

A loop's wake-up costs 400 µs. The kernel is 12% of that, dispatching virtual calls 12%, signatures 7%, and no method of ours is over 1%. So 22 ms needs two fifths fewer wake-ups, and we know of no way to a third of those.

| Not built | Estimate, ms |
| --- | --- |
| Followers tick only when a message wakes them | 0.7 |
| The second follower is fed at each heartbeat, or when the first is late | 1.5 |
| The sink waits 2 ms between entries | 1 |

## Ten minutes at peak

`full-size --seconds 580` at a40a7a7a, once, on an otherwise idle machine. It was stopped before the evidence was fetched. In some seconds the host withheld up to 4 cores.

| | Result | Wanted |
| --- | --- | --- |
| Memory left free, at the least | 48 GiB, and falling by under 1 GiB a minute at the end | 30 GiB |
| Elections | **One,** in z14 after 580 s. Twice more a follower lost its leader and found it again | None |
| Handoff of 299,204 moves, from the first: p50, p99, most | 195, **526,** 1,148 ms | 500 ms |
| CPU for a move in the last five minutes, by the threads that still lived | **37 ms** | 22 ms |

Of 3,803 late moves, 3,687 began in a burst or the half second after it. The rest of the time p99 was 365 ms. The election followed a burst. Its leader's last collection had taken 13 ms, two seconds earlier, and we did not find the cause.

## A bad day

`bad-day` at a40a7a7a, once, whole and checked. All 41 leaders are killed after 20 s, and from 40 s a hundred harms fall during a drain of 50,000. **It broke promise 4.**

| | Result | Wanted |
| --- | --- | --- |
| Payments doubled, lost or early, of 9.6 million | 0 | 0 |
| Transfers left unsettled; jobs left by the drain | 0; 0 | 0 |
| Violations | **5,932.** The report lists 1,000, all of them stalls | 0 |
| Longest stall after a fault | **72 s** | 30 s |
| Pause when all leaders died: median, most | 2.5, 3.8 s | 10 s |
| Pause for each of 53 later leaders, paused ones included: median, most | **1.7, 5.1 s** | 1 s |

The machine was full from the first kill to the last move. Restarts gave the compilers 4 to 8 cores, and practice half a core more. Threads at `nice` 19 took up to 2.4 s over a collection.

The long stalls were not spread evenly, though. Of 3,565 moves that took over 25 s, 3,132 left z02, the busiest sender, and 2,113 of those waited over 20 s **for the sink.** The other long ones mostly waited unsealed. That began about 15 s after the kill,
and most were answered only after the traffic had ended. Other zones' moves got the sink's answer in about a second.

We did not trace that run. Our guess was [the crowd](#a-crowd-that-never-breaks-up): once z02 is behind, its advances are over 8 KiB and so are paced, at a fortieth of a rate that the machine's own delays keep cutting.
We have no run without practice or at `nice` 8, so either may have made it worse.

### The same day, with the pace logged

The same scenario was played once more, by the same code with a line in `Path.onReport` that logged every share under 20 Mbit/s. It broke promise 4 again, by less: 18 violations, a longest stall of 33.5 s, and no payment doubled, lost or early.

All 18 were moves into z20, and a move counts as stalled until its due job has paid. z20's worker had cut its pace towards the sink from 38 Mbit/s to 7 in ten seconds, on a link with no cap, during spells in which its reports came 10 to 70 ms late.
The sink reported 27 to 62 backlogs, which left it **110 to 260 kbit/s**. Its pace was still 6.4 Mbit/s 28 s later, with no queue and, for the last 6 s, no crowd. In the worst 15 s after the kill, 56 links had under 500 kbit/s.

That supports the guess, though no cure has tested it, and z02's own link did not stall this time. There seem to be three faults:

- A process that waits for a core is taken for a queue on the link, and a crowd cuts its pace on the first such finding.
- Each sender divides its own cut belief by the whole crowd.
- A crowd's finding is held for up to 20 s, and then raised by a twentieth or less at a time, also after the crowd has gone.

We left the rule as it is, since each change to it has broken some narrow-link case, and needs runs on separate machines. A test should come first: 40 senders in `Wan` on a wide link, which stall for 10 to 100 ms at random.
