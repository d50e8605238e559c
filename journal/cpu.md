# The CPU of a move, and the cold JVM

**Problem.** At 40 zones and 30,000 moves a minute, the floor is 22 ms of CPU a move. We took 57. And the compilers are over a quarter of a cold drain.

Figures are from one run each on a virtual machine of 8 cores, unless they say otherwise. Its speed drifted by a tenth and more between runs, so only counts and large
differences mean anything. CPU is each thread's own count in `schedstat`. **Lone** is 8 zones, 40,000 jobs and 6,000 moves a minute, from second 15 to 30, less the drill's own 6 ms.

## Where a lone move goes

| Before this work | ms a move | Context switches a move | Idle, ms a second |
| --- | --- | --- | --- |
| Replicas' loops | 24.4 | 67 | 728 |
| UDP threads | 16.3 | 63 | 594 |
| All processes | 46.6 | 149 | 1,516 |
| The compilers, in the first 15 s; later | 11.6; 2.1 | | |

A switch comes to 300 µs, whatever it is for. Work that takes 33 µs in a loop takes three times that once in 40 ms, with cold caches. So the cost follows the number of wake-ups and messages.
The interpreter is 1%. A follower's loop is flat:

| Reading TLS | Writing | Raft | Sync | Parsing | Checking signatures | Applying | Signing | Ticks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15% | 10% | 10% | 11% | 6% | 7% | 10% | 5% | 7% |

Counted by `strace`, the sink commits 2.2 entries a move, payments included. By reading, each zone commits one: settlements, confirmations, marks and peers' checkpoints already ride on the next entry, and
a roster remembers what it has checked. So there was no entry or signature left to remove.

## What changed

| Change | What it removes |
| --- | --- |
| After a quick sync, the entry and the news of the sync are one message | Two of a commit's four messages with each follower. It costs one sync in series, under 2 ms. A slow or big sync still overlaps the followers' |
| A leader's chores run in Raft's tick | A timer, 20 wake-ups a second when idle, and up to 80 passes a second over every peer when busy. A capped drain still has its 10 ms |
| The stall meter keeps its file open | Half of a tick |
| A sync no longer waits for a poll | A timer and a system call for each entry |

Together they took the loops from 24.4 to 22.5 ms, and later runs gave 18.8, 24.0 and 22.8. Their context switches did not fall. **So the gain is about a twelfth, and within the noise;** none was measured alone. The first had been
[tried and taken out](event-loop.md#what-did-not-pay). It is back for the messages that it spares. Its cost in latency was not measured again.

**The floor is missed.** With the carrier's own changes the lone model takes 35 ms, and 1,158 ms a second when idle. Forty zones on 32 cores took 40 ms a move, of which the zones' loops were 18. Only reasoned, and not built:

| Option | Estimated gain, of 40 ms | Why not |
| --- | --- | --- |
| Feed the second follower once in 100 ms | 3 | Every pause of the first would reach a move, and p99 matters more |
| Tick followers half as often | 0.4 | It blurs the election timeout and the stall meter |
| Answer every other heartbeat | 0.3 | At this load entries replace most heartbeats |

## Compilers

| Lone, ms a move | First 15 s | Next 15 s | Of that, loops |
| --- | --- | --- | --- |
| The quick compiler alone, as drills of many zones have it | 60.0 | 46.6 | 24.4 |
| The same, with the cache at a fixed address, so that processes share it | 59.0 | 45.6 | 24.6 |
| Both compilers, and the cache's profiles | 68.1 | 55.4 | 24.7 |
| Both, ten times sooner | 74.7 | 61.4 | 18.1, on saturated cores |
| The quick one, with `AOTCompileEagerly` | 69.3 | 49.0 | 20.8. The cluster took 89 s to start and fill, not 24 |

A cold drain of 150,000 among three zones. The trained cache had seen a drain of 10,000 ("Train the start-up cache on a drain"). Eager is `AOTCompileEagerly` with `SkipTier2IfPossible`.

| Seconds; CPU seconds; of which the optimising compiler | 8 cores, shallow inlining | 32 busy cores, shallow | The same, full inlining |
| --- | --- | --- | --- |
| As shipped | 13.0; 89; 19 | 6.0; 85; 11 | 6.0; 89; 30 |
| Trained | 12.9; 90; 22 | 6.3; 84; 11 | 6.9; 130; 64 |
| Trained and eager | 12.1; 81; 15 | 5.6; 75; 8 | |
| No on-stack replacement | 13.3; 87; 13 | 6.3; 83; 8 | |
| The quick compiler alone | 15.4; 99; 0 | | |
| `AlwaysPreTouch`, against 13.0; 90 on that commit | 11.4; 80; 19 | | |

- **Training on a drain gained nothing** ([it later did](drain.md#cold-code)), and doubled the 22 s that making the cache takes. JDK 25 stores profiles and no code, so the compiling is still to do.
- We had believed that `AOTReplayTraining` compiles as a server starts. It only lowers thresholds. The eager flags do, but only for classes that are already initialised, so most of a
  drain's code still waits for the drain. They gain a tenth, and double the time to start and fill a cluster. Not kept.
- Touching the heap first halves the collector's time, since first touches are dear in a virtual machine. But every replica then holds its whole heap, 950 MiB. Not kept.
- On 32 cores no flag moves a drain. The sender's loop is busy for most of it, and pauses of 20 to 90 ms in each process hold up the rest.

Replication is a small part of a drain. On a receiving follower, TLS is 5% of the Java threads, the log 7%, parsing entries 7%, and writing rows behind 12%, on a thread of its own. No loop was seen to wait for that writer.

## The launcher's inlining, and memory

`GrowthBenchmark 200000` makes four drains of 50,000 jobs from cold. The flags applied to both zones and the sink.

| Inlining, alternately | CPU a move, µs | Lone moves' p50 afterwards, ms | Leader's peak, MiB |
| --- | --- | --- | --- |
| The JVM's default | 750, 798 | 16, 20 | 500, 497 |
| **`FreqInlineSize=120`, `MaxInlineLevel=7`, `InlineSmallCode=1000`** | 470, 506 | 12, 14 | 499, 477 |

Shallower still took 558 against this setting's 628, once, on an earlier commit. But it made the loops a quarter slower on 32 cores, and a server runs for months. So the launcher has the middle setting,
and so have drills with five cores or more for each site. That was not measured warm, on 32 cores or on separate machines.

**The target of 256 MiB is out of reach.** A replica with no jobs holds 220, of which the start-up cache is 87 and the JVM and RocksDB's code 30. After drains the heap is 150 to 200, and native memory 90 to 155.
Over 100 of that heap survives a marking. Compact object headers changed nothing: a peak of 474 against 475, and 506 µs against 527.
