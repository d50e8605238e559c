# The cold drain

**Problem.** A cold drain of 150,000 took 4.6 to 4.8 s on 32 cores, where the floor is 2.5 s, and `drain-storm --per-minute 0` took 4.3 s against 4. Two rounds of
[trimming](runs.md#the-leaders-share-of-a-drain) had left the sending leader's loop flat.

Figures are single runs of `custody scenario cold-drain` on one virtual machine (AMD EPYC) that other work shared, on 20 or all 32 of its cores. A patch logged when each run entered each phase,
and each thread's `schedstat` was read five times a second. Time is from the request to the drain's last entry. **Compare only runs in one table,** for the reason under [fresh memory](#fresh-memory).

## Where the time went

At f188fa38, on 20 cores: 5.5 s, and 641 µs of CPU a move.

| Compilers | Loops | RocksDB | Collectors | UDP | Decoders | Workers | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 277 | 134 | 53 | 45 | 40 | 30 | 23 | 39 |

| Leader | Its loop ran, ms | Waited for a core | Paused | Interpreted; quick compiler's code |
| --- | --- | --- | --- | --- |
| Sender | 3,194 | 1,676 | 391 | 16%; 20% |
| A receiver, with half the jobs | 2,366 | 1,482 | 272 | 19%; 27% |
| Sink | 1,960 | 1,201 | 118 | 4%; 18% |

Jobs were done at 9,000 a second in the first second and 37,000 in the last. On one cluster, with a profiler, the same drain took 6.5 s at first and 3.5 s when repeated.
So there were three bounds, not one: cold code, every leader's loop, and the machine's cores.

## What changed

| Change | By itself |
| --- | --- |
| [Training on drains](#cold-code) | Loops 134 to 106 µs, and 5.5 to 4.7 s, on 20 cores |
| Big entries and answers are encoded on another thread. Seal commands are made where states are hashed, and verdicts are matched with their Seals where they are opened | The sender's loop from 2,343 to 2,098 ms. By frame, verdicts went from 7.9% to 2.9%, and making and encoding commands from 6.3% to under 1% |
| [A second thread for a busy state](#a-second-thread) | 3.99 s to 3.52 and 3.27, on 32 cores, in one build with a switch |
| [Shallow inlining for a drill's zones](#cold-code) | The optimising compiler from 246 to 130 µs. 3.43 to 3.10 s on 32 cores, and 13.0 to 10.5 s on 8 |
| A leader's notes are fields of the job, and a parcel is made as its job is sealed | They were 3.3% and 2.3% of the sender's turns, nearly all cache misses. Below our noise in time |

The zone's apply, the sink and the carrier changed in the same hours. Their own entries have those gains.

### Cold code

We had believed that [training on a drain gains nothing](cpu.md#compilers). HotSpot's `compilationPolicy.cpp` says why it had not. With a trained cache, a method is compiled to the level that it
reached in training, and left there until it passes 250 times the usual threshold. A method that loops over a run is called once for 512 jobs, so it had never reached the optimising compiler
in training, and in a server's first drain it never did either. Training now makes two drains, and compiles a method after 20 calls if its loops have run long. Making the cache takes 10 s longer or more, so a machine of under four cores skips the drains.

| On 20 cores | Seconds | Loops; optimising compiler, µs | Why not |
| --- | --- | --- | --- |
| As it was | 5.5, 5.2 | 134; 223 | |
| Loops compiled after 3 calls, not 100 | 5.0 | 129 | Within the noise |
| The quick compiler alone | 6.0 | 197; 0 | It has no SHA-256 instructions |
| **Trained on drains** | 4.7 | 106; 234 | |
| And every trained class initialised at the start | 4.4 | 93 | It takes 3 s of each start |
| And all compiled eagerly | 3.5; 3.2 after 15 s of rest | 87; 119 | 15 to 30 s of compiling in every process, and a cluster took 8.7 s to start, not 4.9 |

Twelve drains of 512 jobs in memory, at each replica's start, gained nothing: 10.9 s against 10.5 on 8 cores. They were still running when the real drain began. Optimising a method after 16,000 calls, not 2,000, gave 3.10 s against 3.10.

Fifteen processes compile the same code at once, and on one machine that was two fifths of all CPU. Shallow inlining halves it, and costs the loops about 8%. So drills now use it for zones on any number of cores.
The launcher keeps its deeper setting, since a server has its own cores and runs for months. **So the drill's figure is not that of the launcher's flags.**

### A second thread

Sockets, TLS and Raft were a quarter of the sender's loop, and over a third of the sink's. They share a thread with the state [so that a lone move wakes no other](event-loop.md).

| Option | Why not, or why |
| --- | --- |
| Two threads always | Each of a lone move's messages would cost a wake-up more |
| Move each piece aside: TLS, parsing reports, syncs | Each needs its own ordering and flow control, for 3 to 8% |
| **The state's turns change thread while they take over a quarter of the time** | Chosen. Turns were already tasks from one queue, which reach Raft and the streams only through thread-safe calls |

A slow leader is found by how late Raft's ticks are, which worked because the state held them up. Two rules keep that. Turns that compute for less than half of their time go back to Raft's thread within 300 ms.
And Raft waits for any turn that has lasted 100 ms. At first one period decided, and each pause of the collector sent the turns back, so three tenths of them still ran on Raft's thread.

### Not built

- **A run as arrays.** After these changes, what it would remove is about an eighth of the sender's turns: a `Move`, a `Due` and a `Taken` for each job. Aborts, retries and jobs that come back would all need a second form.
- **Settling after the burst.** A drain's count comes from the log, so its end would only be renamed.
- **A wider start.** Four times the first window, twice the stopped bytes and six entries in flight gave 3.11 s against 3.10, and lengthened each run by two fifths. The first 400 ms are lost to the receivers' cold code, not to the window.

## Fresh memory

The same build took 3.98, 3.15 and 2.49 s within two minutes. The first shared its cores with other work, and the second had two more compiler threads. The last came straight after a run that had touched all its heaps. The machine gives free pages back to its host, and a page
that comes back is dear: the collectors cost 52 µs a move with fresh pages and 21 with used ones, and each pause stops the pipeline. `AlwaysPreTouch` gave 2.78 s, but every replica would hold its whole heap, so it stays off.

## What is left

| 32 cores, back to back | f188fa38 | 55bc9348 |
| --- | --- | --- |
| Cold drain, seconds | 4.33 | 3.49, 3.17, 2.97 |
| CPU a move, µs | 616 | 510, 496, 495 |
| `drain-storm --per-minute 0`, with every check: seconds; other moves' p99, ms | 4.3; 462, measured earlier | 3.4; 425 |

| 8 cores, with every check | f188fa38 | 55bc9348 |
| --- | --- | --- |
| A storm of 40,000 among 3 zones: seconds; other moves' p99, ms | 4.6; 1,039 | 3.7; 985 |
| Lone moves at 3,000 a minute, no delay: p50; p99, ms | 17.3; 32.1 | 16.6; 27.7 |

**The storm's floor is met. The cold drain's is missed,** by a fifth or more, except in the one run with used memory. Both targets are missed.
The sender's two threads still wait for a core for about a second in all, though five cores are idle on average. A lower priority for the compilers' threads might cure that, and was not tried.

| The sender's turns, 10.6 µs a job | Share |
| --- | --- |
| Applying Seals, verdicts and confirmations | 38% |
| Choosing and stopping jobs, and taking their states | 17% |
| Packing envelopes and advances | 13% |
| Taking verdicts, the sink's answers and entries' results | 15% |
| The rest: batches of rows, watchers, status and signing | 17% |

The roofline is 25 µs a move over all processes, and with used memory we take 400, of which the compilers are 160. In the last second of a drain the sender's turns fill 70 to 80% of their thread, at 70,000 jobs a second, and its UDP thread is next, at about half.
The target of 1.5 s needs 6 µs a job there and warm code from the start. Hashing is under a tenth of those turns. Most of the rest waits for memory, since a job is visited nine times, tens of milliseconds apart.
A cache that holds compiled code, which JDK 25 lacks, would give about half a second.

## Beside 0.2.0 and etcd

Three alternating rounds on a machine of its own, with every check, gave 2.31, 2.76 and 2.68 s at fe92c397, against 6.6 to 6.9 for 0.2.0 and 3.6 to 4.6 for batched etcd. Each came straight after an etcd run, and so had some used memory.
So the cold drain is at its floor, and not above it.

The storm did worse than in our one run above: 4.16, 3.14 and 4.14 s, with other moves' p99 at 537, 423 and 473 ms, where 0.2.0 kept 400. The slow storms were also the ones that hurt other moves, which points at a shortage of cores
and not at the window. That is not shown. A due job's first payment came 0.8 to 1.9 s late at p99, which is the [wider window's](runs.md#the-window-was-starving-the-pipeline) price.

## Single moves

Searching for the highest rate on its own, batched etcd held 25,000, 28,600 and 25,100 moves a second. Alternating with us on another machine, it held 28,788 twice in three. We held 38,000 twice in three, at 0.45 ms of CPU a move.
At 43,700 only 29,000 to 31,000 were done, so overload costs a fifth of the throughput. That path was not profiled.

## A watcher from an old cursor

`WatchDrain` built a page of 20,000 moves in one turn. A move that had left the leader's ring was read from history, parsed and hashed, so a new leader or a late watcher held the loop for that many reads.
A page is now a query like any other, in steps of 32 moves that take turns with the rest.
