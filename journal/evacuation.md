# What held an evacuation back

**Problem.** At a fifth, every run missed four floors ([the figures](measuring-evacuations.md#after-the-first-speed-work)). The states filled 49 to 55% of the uplink. Stops and other moves had a p99 of 0.6 to 1.4 s over, and the latest payment was 1.5 to 1.8 s late.

There was no single cause. There were four, and each could fill the slowest hundredth by itself.

## How we looked

[A patch](patches/trace-evacuation.patch) logs each stage of each run, each sync of a log, and each link's state. Beside it we read the JVMs' logs of pauses, each thread's `schedstat`, and the disk's counters.

This is `evacuation` with 100,000 jobs at 7ff824f7, on 20 cores of a busy machine. Cells are the median and p99, in ms. A trip's cell leaves out the link's own delay.

| Stage | Drained, 16 to 256 KiB | Drained, 1 and 4 MiB | Other moves |
| --- | --- | --- | --- |
| The worker hands back the state | 7; 95 | 14; 62 | 2; 100 |
| The Seal is committed | 22; 192 | 89; 304 | 11; 129 |
| It is signed | 5; 28 | 3; 14 | 2; 17 |
| The trip to the receiver | 48; 190 | 72; 341 | 4; 50 |
| The receiver checks that it leads | 3; 20 | 2; 16 | 3; 20 |
| The Admit is committed | 12; 127 | 125; 380 | 12; 97 |
| The verdict's trip back | 15; 136 | 4; 63 | 4; 40 |

The medians were mostly sound. So we asked what the slow moves had in common, and that was their moment.

## The sweeper

Every 10 s, all three replicas of the sender deleted a gigabyte each, and the receivers punched a hole between every two entries. The file system passes freed blocks to the disk at once. For about 2 s, every sync then took 20 to 30 ms in place of 3.

The drill's replicas share a disk, so there it hurt all zones. With a disk each, it would still hurt the zone that sweeps.

| Option | Verdict |
| --- | --- |
| Sweep once a minute | Not built. The same burst would come later, outside a short drill. A drained zone would also need 7 GB more room |
| **Steps of 4 MiB or 16 holes, spread over 10 s** | Kept |
| Leave a file for 75 s if over half of it is live | Built in 6d6ace2d, and removed. It delayed erasures, which failed `StandbyCopiesIT` |

That last rule moved a receiver's holes past the end of a drain at a fifth. **So it flattered every run at a fifth from 6d6ace2d to 337b3c0e,** and none has been made without it. The worst time for an erasure grows by the 10 s, to 290 s plus the work itself. It is [now 240 s](bugs/erasure-had-no-slack.md).

## Collections

| Who paused | Why | Change | Pauses before; after |
| --- | --- | --- | --- |
| Workers | A young generation of 512 MiB held 150 MB of arrived states, and all were copied | A drill's workers have G1 with 32 MiB, if they may hold many states | 100 to 210 ms; 25 at the median and 83 at most |
| The drained leader | A batch of rows kept 32 MiB of states alive, which were then promoted | A batch is stored once it has 6 MiB of them | Three full collections in a drain of 100,000 jobs; one |
| Each leader, once | New compiled code triggers a full collection in the Parallel collector | `-XX:SweeperThreshold=100` | 100 to 190 ms; none |

The first and third come of the drill's flags. The second is the product's.

G1 for the replicas did no better in the same 704 MiB: it had 15 full collections of 70 to 90 ms where Parallel had 17 of 100 to 140. ZGC ended all pauses, but it cannot load the start-up cache. For workers it left p99 of the hand-back at 15 ms, as a small young generation did.

## The UDP thread

The drain waited for its links nine tenths of the time, yet they sent at only 60 to 70% of the uplink. A third to a half of their reports showed a queue of 6 to 10 ms.

**Wrong guess.** We took that for the limit, and counted only queues of over 16 ms. The share stayed at 56%, and a verdict's trip back rose from 15 to 68 ms at the median.
The sender's one UDP thread needs 8 to 9 µs for a packet, and was saturated. The pace rose to twice what it could send. Each link then sent a thousand packets at a time, while answers waited to be read. This is the [hidden queue](pacing.md). The receiver's window was the limit in only 1 to 2% of samples, so it is unchanged.

| Option | Simulated: the pace over what a slow thread sent | Verdict |
| --- | --- | --- |
| **At most 128 shards at a time** | 2.8 | Kept. On real processes the trip back fell from 73 to 23 ms |
| Slow by 5% while the link is behind its pace | 2.8 | Dropped. A link that uses under half of its pace is not judged at all |
| **Turns that the thread missed count as used** | 1.3 | Kept. The pace then follows what was really sent, with no rule of its own |

[Larger packets](filling-the-link.md) cut the thread's work by a fifth. It is still the limit on the share.

## Huge states

They went last, so four at a time queued in the sender's log and on the uplink. A requested move of 16 KiB waited behind them in a receiver's log, unless it was alone.

- They are now spaced evenly through the drain, after its first eighth.
- A requested move of up to 96 KiB always overtakes a drain in the log.
- A big state fills its entries whenever anything waits behind it.
- Full entries may be twice as many in flight. With three, the drain fell to about 40% of the uplink whenever commits took 60 ms.

None of those four was timed by itself.

On the link, a huge message had one turn in four, of a route that had a quarter of the uplink. These are simulated drains, with four routes. Cells are the ms that 4 MiB took at the median, and then the p99 of 256 KiB.

| Option | One uplink of 1 Gbit/s | Four links of 250 Mbit/s |
| --- | --- | --- |
| As it was | 281; 95 | 282; 158 |
| **It keeps its place among its route's other big messages** | 191; 107 | 195; 141 |
| And its route has four shares of the rate. This ran with a threshold of 16 ms, which alone gave a p99 of 286 | 96; 476 | 361; 470, and the share fell from 77 to 65% |
| **And the other routes lend it 60% of their turns** | 75; 171 | 194; 261 |

The two rows in bold ran with a threshold of 12 ms. With 6 ms, lending gave 74 and 104 on one uplink.
Shares overflowed even a common uplink, because each link has its own belief of the whole rate. Lending keeps the sum the same. A route with a cap of its own overflows once, and then borrows nothing for 30 s.

**What it costs.** A requested state of 100 to 400 KiB no longer overtakes a huge one on its route. On a very narrow link that can be many seconds.

## Results

These runs are on 20 cores of a busy machine. Their figures come from the trace, and their answers were not checked. Times are p99, in ms over the floor.

| | Share, % | Stop, up to 256 KiB | Stop, 4 MiB | Other moves |
| --- | --- | --- | --- | --- |
| `evacuation`, 100,000 jobs, before | 57 | 337 to 445 | 703 | 233 |
| The same, after | 64 | 281 | 349 | 151 |
| `sick-zone`, 20,000 jobs, after | 72 | 444 | 726 | 86 |

The trace times another zone's move at its leader. The drill's own figure was 20 to 40 ms higher.

### At a fifth

**No run met all four floors.** These ran on quiet virtual machines with 32 cores, with the trace on. The warm-up was cut to 10 s, and the other moves ended 36 s into the drain. Only the two rows that give a latest payment were checked, and both kept their promises.

| Build | Share, % | Stop, up to 256 KiB | Stop, 4 MiB | Other moves | Latest payment, s | Syncs were slow for, s |
| --- | --- | --- | --- | --- | --- | --- |
| Larger packets, bounded turns, huge states spaced | 60 | 559 | 989 | 404 | | 10 |
| And the sweeper's steps, and a small young generation | 64 | 521 | 954 | 298 | | 17 |
| And lending, and new files left | 69 | 427 | 626 | 246 | | 7 |
| The same with G1 in replicas, and a threshold of 12 ms | 54 | 686 | 1,051 | 480 | | 35 |
| The same with ZGC, and deeper queues | 54 | 801 | 1,136 | 635 | | 35 |
| Parallel again but ZGC in workers, and more entries in flight | 74 | 434 | 708 | 77 | 0.78 | 0 |
| **All that was kept** | 56 | 529 | 840 | 405 | | 22 |
| **The same** | 57 | 620 | 896 | 482 | | 24 |
| With a threshold of 9 ms | 62 | 546 | 767 | 698 | | 15 |
| And 45 ms of queue for the link, in place of 30 | 52 | 750 | 1,047 | 518 | | 35 |
| `cut-off`, with a threshold of 9 ms | 58 | 615 | 1,177 | 839 | 3.9 | 17 |

**The shared disk now decides the result.** Eighteen replicas write to one disk, and a full uplink makes them write 750 to 950 MB/s. For stretches of 15 to 35 s that disk took only 450 to 600 MB/s, and a sync took 30 to 100 ms.
Two such stretches began when next to nothing was being freed, so the sweeper is not their cause. [Later experiments](slow-disk.md) found that this disk slows once it holds 10 to 16 GB of new data.

Outside those stretches and the first few seconds, the last five runs filled 57 to 86% of the uplink. In most seconds the 97th percentile of stops was 110 to 210 ms over, and that of other moves 40 to 90. That describes part of a run, and meets no floor.
Neither the threshold of 9 ms nor the deeper queue showed a gain, so both were left out.

### Why 0.3.1 did so much worse the second time

The drill's proxies and this scenario did not change between the two measurements. Its compiler flags did, and it began to wait for warm replicas.
The likeliest cause is the same disk. Release 0.3.1 writes nearly three times as much, and above, a slow disk went with a sixfold p99 of other moves. We did not run 0.3.1 again.

### What to try next

- Judge the floors with a disk for each zone, and record the disk's rate beside every run. On one disk, only writing less would help, such as [logging what changed](state-store.md#not-built) at a Seal.
- The sender's UDP thread is 80 to 90% busy at 75% of the uplink. The target needs cheaper packets, or a second thread.
- The drained zone's replicas still have four full collections of 90 to 160 ms in a drain. The two followers may have theirs together.
- On starved cores, one link fell to its least rate after a stall of seconds, and took 7 s to rise.
