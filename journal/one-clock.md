# One clock for the uplink

**Problem.** Each route had [its own belief of the rate](filling-the-link.md), and its own queue of stopped jobs. Routes that sent together divided the rate.

- A run crossed at its route's share. With 39 receivers, a job was stopped for 39 runs' time.
- The farthest route probed as boldly as the nearest, and heard of the queue half a second later.
- A narrow route lent its low rate to routes that had met no limit.
- [TCP needs a pace](send-ahead.md#1-can-tcp-carry-it), and none of four prototypes had one that kept the queue short.

## The design

| Part | What it does |
| --- | --- |
| `Uplink` | One clock and one estimate for the process. The rule is the old one, fed with all bytes that were sent between two timed datagrams of any route. So TCP's bytes count, and TCP reports nothing |
| `Turns` | One link sends at a time, by deadlines that are counted in bytes. The background and TCP share the rest equally |
| `SharedQueue` | The uplink's queue is the least that any route met at one time. A route that met much more is narrow, and the same rule gives it a ceiling |
| `UplinkRoom`, in core | A drain stops a run only if the uplink will have sent all routes' runs within 15 ms of its Seal |

Gone are the lending of turns to huge messages, the haste of slow routes, the borrowing of the nearest rate, and the background's wait for a quiet moment.
**We had aimed at fewer constants, and there are as many:** 57 before and 59 now, of which four are derived or mark "never". The code grew by about 550 lines, since telling one queue from another is new.

## In simulation

Each cell is one run of 12 to 100 s on `Wan`, with its start. Unless a row says otherwise, four routes of 10, 35, 87 and 340 ms lose 1%, and the uplink queues 50 ms.
States go ahead in the background, and runs of 50 KB stand for the stopped jobs. Times are in ms over the route's delay.

| Uplink, Mbit/s | Share, %: before; now | Network's queue, p99 | Runs, p50 / p99 |
| --- | --- | --- | --- |
| 1,000 | 85.7; 88.0 | 40; 31 | 8 / 41; 2 / 30 |
| 300, with no loss | 89.3; 89.3 | 17; 15 | 14 / 33; 4 / 19 |
| 300, and readers that stall | 86.5; 88.0 | 26; 16 | 14 / 59; 4 / 51 |
| 300, to one receiver at 340 ms | 84.2; 85.7 | 47; 42 | 7 / 51; 4 / 42 |
| 300, to 39 | 80.8; 87.7 | 42; 29 | 83 / 159; 3 / 81 |
| 300, and the two nearest routes carry only 20 | 53.5; 86.1 | 27; 28 | 33 / 190; 29 / 142 |
| Sick: 150, and 4% loss in bursts of 4 | 72.3; 77.7 | 32; 24 | 26 / 57; 10 / 30 |
| The same, with every job stopped first, in runs of 256 KiB | 77.6; **74.2** | 25; 23 | 153 / 195; 101 / 129 |
| 10 | 70.8; 79.5 | 48; 22 | 152 / 1,296; 59 / 979 |
| 1, with a queue of 300 ms | 68.0; 77.9 | 301; 174 | 5,223 / 29,056; 2,930 / 21,869 |
| 100, beside a CUBIC flow, which gets 67 and 73% | 24.3; **18.6** | 49; 49 | 114 / 282; 61 / 131 |
| 1,000, as turns for TCP | 92.9 | 16 | 3 / 16 |
| 10,000, likewise | 91.1 | 18 | 2 / 29 |

The last two rows model TCP as bytes that leave when their turn comes. Most of each p99 is the first second, in which the pace overshoots once. After it, `OneClockTest` holds the queue under 20 ms.
A sick zone that stops jobs first loses three points, probably because a burst of losses now falls on one piece, which needs more parity.

## Each change's own gain

| Change | Alone, in simulation |
| --- | --- |
| One clock, as first written | With 39 receivers, runs' median fell from 84 to 11 ms. With four it changed little, and the queue's p99 was the same |
| No rise while the newest datagram is delayed | Runs' p99 at 1 Gbit/s stayed near 30 ms, and the queue's p90 fell from 18 to 13 |
| Probe gently when passing the rate that last met a queue | With every route at 340 ms, the queue's peaks fell from 39 ms to about 20 |
| The estimate uses the least delay of 80 ms, and not one datagram's | With readers that stall, the queue's p99 fell from 41 and 50 ms to 20 and 37 |
| A background piece may need a second trip one time in ten, and not three in 1,000 | A sick zone's share rose from 73 to 78 or 79%, and a healthy one's by about a point. At three in ten it was 82%, but most batches would then take two round trips |
| Drain each queue to 2 ms, and not just under 6 | In a drain of 200 s, the median queue fell from 9 ms to 3, for 0.7 points of the share |
| A limit that has been passed by half is gone | One receiver at 340 ms that was slow for its first second: the share over 10 s rose from 19 to 47% |

## What went wrong

| First form | What happened | Now |
| --- | --- | --- |
| A deadline for the whole message | 4 MiB waited until it was due: 380 ms | Deadlines are for pieces, and the rest of a message is due at once |
| Urgent bytes were charged up to three shards' time after each paced shard | With 39 links on one clock, clumps of them went free, and 3.8% of small messages were late. We first blamed routes that had begun behind a queue | Paced bytes earn an allowance, which keeps. Under 0.1% are late |
| A route was narrow once another had refuted it | Stalls made every route narrow. The uplink then heard of no queue, and overflowed | Four reports in a row |
| Two routes with a queue prove that it is the uplink's | Two behind one narrow link slowed a sound third to their 4 Mbit/s. Its pings were too few to refute them | A route that has passed their queue ignores an uplink that seems slower than 100 Mbit/s. [Until it has passed, it is still slowed](bugs/narrow-routes-slow-a-quiet-one.md) |
| The rate stopped falling once the queue was under 6 ms | A quiet route took the rest for its own delay, and the queue crept up. At 5 Mbit/s it ended full on two seeds of six | It is drained to 2 ms |
| The probe followed a TCP turn | It measured the turn, and a narrow route got 55% of its rate | It goes first |
| Spare turns went round one by one | On real packets, a route with TCP turns of 16 KiB got an eighth of its share beside messages of 500 KB | They go by bytes |
| A begun background message counted as a link's queue, as it always had | A run could wait, unstopped or stopped, behind a state that nobody waited for | It does not count |

## On real processes

**This change was never timed by itself on real processes.** [The runs at a fifth](release-figures.md#emptying-a-zone) also have the TCP carrier, and their host withheld much CPU. A run of e6120eca was ended at its time limit of 260 s, with no figures.

In the healthy run the states went at 58 to 325 Mbit/s for the first 35 s, and at over 600 only once the other moves had ended. The drain said that it waited for the link.
The drill's proxy carries every route, so its waits for a core look like the uplink's queue. The pace was not traced there.

## Short of CPU

A second reader (a model) asked whether the new pace yields more to such delays than the old one did. **In simulation it yields less.**
Four routes sent background states in datagrams through 500 Mbit/s for 12 s. Each late party stalled for up to 50 ms, and then ran for 50 on average. These are single runs of a throwaway harness on `Wan`, with large socket buffers.

| Who is late | Mbit/s before 2c1f90b8 | Now |
| --- | --- | --- |
| The receivers | 421 | 441 |
| A proxy that holds packets, and then lets all go | 432 | 440 |
| A proxy whose link stops meanwhile | 213 | 222 |
| The sender | 277 | 336 |
| Sender, receivers and the first proxy, on three seeds | 149 to 160 | 276 to 317 |
| The same, but each runs for only 10 ms between stalls | 25 | 63 |
| Nobody, but one receiver dies | 427 | 435 |

So both paces take enough stalls for a queue, as the last but one row shows. The new one was back at its full rate 2 to 4 s after the stalls had ended.
Neither reading nor a count of flushes found a loop that spins, even with 13 of 39 peers dead. `Wan` has no QUIC, so this says nothing of handshakes or of Netty.

**TCP's turns did starve.** A route asked for four turns ahead, which is mostly 64 KiB, and its thread had to run before it could ask for more. So each wait for a core bounded the route, with the uplink's queue empty.
The estimate rises only with what arrives, so it stayed low too. A turn was always outstanding, so the drain would have blamed the link.
A route now asks for 20 ms of its rate, which is what the clock lets datagrams make up for. In `TcpTurnsTest` the thread waits for up to 20 ms, and then runs for 3 on average. On four seeds:

| Routes through 1 Gbit/s | Share, %: four turns | 20 ms | Queue's p99 in ms: four turns | 20 ms |
| --- | --- | --- | --- | --- |
| 1 | 10 to 11 | 92 to 93 | 0 | 21 to 30 |
| 4 | 33 to 35 | 93 to 94 | 3 | 24 to 30 |
| 39 | 91 | 91 | 28 to 34 | 26 to 30 |
| 4, with a thread that never waits | 95 | 95 | 12 to 14 | 11 to 14 |

That fits the slow drain, but **nothing shows that it was the cause, and the change has not been timed on real processes.** The test's sockets always have room. Real ones that were full can now let 20 ms go at once.
With a late thread at 20 Mbit/s, four turns on each of four routes can fill a queue of 50 ms, before and after this change.

## A drain that gave up

[A tester](testers/0.5.0-large-states.md#a-drain-that-gave-up-once) drained two states of 4 MiB and ten small ones through 1 Mbit/s, and the drain gave up once in two runs. We ran that once on each side of this change.
Before it, one job had moved after 151 s. After it, all had moved in 153 s, and each big state had crossed twice.

By reading: such a state needs 36 s, and one that goes ahead is given up after 30. Its bytes crossed all the same. They counted as the link's queue, so no job was stopped meanwhile, and the next big state could go ahead in vain too. That used up the drain's two minutes.
They no longer count. A state now also goes ahead only if the link's known rate carries it in time, which only the simulator has tried.

## What lost

- **No extra parity for small messages beside a backlog.** The first flight still overflows, and seven tests failed.
- **Halving the length of bursts at each loss behind a queue.** It cured [K26](bugs/K26.md), but 2% of messages were then late on a link with 20 ms of jitter and real bursts, where 0.1% had been.
- **Discounting one burst from the recent losses,** and **no margin on the bursts of big pieces.** Neither saved bytes that we could measure.
- **Shorter headers** were not built. Ours are 26 of a packet's 1,456 bytes, and a release that knows only today's must still be served.

## Missed

- **A queue shorter than 6 ms is seen only by what it drops.** TCP's losses are not reported to the pace, so behind such a queue only TCP's own control holds it back.
- The first flight is 2 MiB at 200 Mbit/s, so it floods a link of a few Mbit/s once.
- With only far routes, the pace needs 5 s to reach 1 Gbit/s, and its one overshoot fills a queue of 50 ms.
- The UDP thread's cost for a byte was neither cut nor measured again, apart from the background's smaller parity.
- Workers are other processes, so their payments have their own pace.
