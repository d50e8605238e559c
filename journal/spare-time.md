# Backlogs wait for spare time

**The problem.** A takeover of a million jobs [stalled its standbys' own moves](bugs/takeover-stalls-the-standbys-moves.md) for 14 s at p99. The floor is 1 s.

## The queue that they stood in

We took over 40,000 jobs of the usual mix by one standby, with all 15 processes on three cores, beside 60 moves a second. That gave a p99 of 11.4 s. [A patch](patches/trace-the-loop.patch) logged each second how long tasks and messages had waited. These are the longest waits, in ms:

| Seconds after the order | 1 | 3 | 6 | 9 | 14 |
| --- | --- | --- | --- | --- | --- |
| A task in the standby leader's queue | 287 | 246 | 625 | 342 | 274 |
| A client's message, until it was handled | 789 | 2,521 | 5,291 | 7,536 | 10,707 |
| A peer's | 616 | 2,440 | 5,045 | 7,117 | 10,060 |
| A worker's | 375 | 1,048 | 2,231 | 3,299 | 4,085 |
| Any message at the sink | 25 | 14 | 35 | 16 | 15 |

The leader's queue did not grow, but the streams' did. `OneAtATime` let each stream have one message in the queue, and put the next at its end. The queue held up to 24 reviews of 512 jobs, and each turn read states for its workers too. So a pass took about 300 ms, and a stream got three messages a second. The sink was not involved.

The same may explain a standby that handed over its lead because it did not hear a zone. A stream that has 2 MiB waiting is not read, and so not heard. We did not reproduce that.

## The design

| Option | Verdict |
| --- | --- |
| Slow the takeover to a fixed rate | It would be too fast for one machine and too slow for another. Only reasoned |
| Give each stream a slice of time, and not one message | Built. But a move passes the queue about ten times, so by itself it would still wait ten passes. Only reasoned |
| Sort all input by urgency | Log entries must keep their order, and a peer's stream mixes both kinds. Only reasoned |
| **Let a backlog's work begin only when no input waits** | Chosen. What that work causes, such as its entries, is ordinary input, so no more begins until that is done |

`Host.inSpareTime` has reviews, Starts, and the making, storing and erasing of copies. A slice runs in a turn of its own, so that no answer waits to be flushed behind it. Input that never pauses leaves it one turn in 16.
A worker also has at most 16 MiB of a backlog's Starts on their way, where it had up to 48. A Stop waits behind those.

The simulator runs a slice at once, unless a script holds it back.

## A quicker takeover

| Change | Why | What it costs |
| --- | --- | --- |
| **Jobs that are due go first** (`LaterJobs`) | The sink's heads have the due times. Jobs that are not due within 4 s wait in order of their due times | A second look-up for each of those. A takeover of one page of copies skips this |
| **Copies of taken-over jobs wait** until the takeover's jobs run, or for a minute | Each copy is read, sent and stored three times, while the standbys are at their busiest | Those jobs are unprotected for up to the takeover's length longer. The time until all are protected was not measured |
| **Another thread reads the rows** of each review and each batch of Starts (`BacklogReads`) | RocksDB was 60% of the state thread, at about 15 µs a read | `Store.readAhead` |

One standby with one worker took over 80,000 jobs of the usual mix that pay each minute, beside 200 moves a second. That is 1.6 times a standby's share at a fifth. The sink was 100 ms away, and links lost nothing.
The zone was destroyed 4 s before the order. The builds alternated on 20 cores of a quiet machine, with a profiler on the standby. The drills of the next section ran on its other 12 cores, and shared its disk. Every run kept its promises, and no leader changed.

| | e6120eca | All changes |
| --- | --- | --- |
| Other moves' handoff at p99, with the sink's 100 ms | 1,005, 1,334, 2,486 ms | 367, 333, 341 ms |
| The same at p50 | 236, 247, 255 ms | 156, 153, 149 ms |
| The takeover | 11.9, 12.0, 11.7 s | 9.8, 9.8, 9.3 s |
| The latest payment, with those 4 s | 15.9, 16.1, 15.7 s | 7.9, 8.2, 8.2 s |
| CPU of the standby leader's turns | 7.0, 7.1, 7.0 s | 3.4, 3.4, 3.2 s, and 2.7 to 2.9 on the reader |

The changes were only partly timed apart:

- Spare time and the streams' slices alone, on three cores, took the p99 from 11.4 s to 0.83. The takeover went from 25.7 s to 27.0, with a profiler only in the second. Each is one run.
- All but the other thread's reads, with the machine to itself, gave a p99 of 310 ms, 9.4 s, a latest payment of 8.4 s and 5.7 s of turns. Beside it, e6120eca gave 1,099 and 1,674 ms, and 11.4 and 12.0 s. The other three runs of that set passed a time limit that we had set too low, and printed nothing.

**So reading on another thread took 40% off the state thread, and did not shorten this takeover.** The thread is now a little over half busy, and we did not find the next limit. The lone worker and the windows on the way to the sink are the suspects. We kept it, since that thread was the limit on separate machines, whose cores are slower.

## A worker that falls silent

On separate machines, a worker vanished with about 90,000 jobs. They paid 18 s late, and other moves took 6 s. We paused one of two workers, with 60,000 jobs of the mix, in the same three pairs of runs.

| | e6120eca | With the changes above |
| --- | --- | --- |
| The latest payment, with the timeout's 3 s | 9.7, 8.2, 8.4 s | 8.4, 7.8, 7.8 s |
| CPU of the leader's turns | 3.9, 3.7, 3.9 s | 2.7, 2.4, 2.1 s |
| Other moves' handoff at p99 | 2.4, 2.6, 2.5 s | 2.5, 2.4, 2.5 s |

**We did not reproduce 18 s, and found no wait that is special to a vanished machine.** A job took about 90 µs, which gives 11 s for 90,000, and 19 on cores that are half as fast. The floor of 12 s for 500,000 is still missed. [Fencing the worker as a whole](groups-of-jobs.md#turned-down-by-reasoning-alone) remains the only way that we see.

The moves stood in no queue, since no message waited over 171 ms. The zone offered other zones no room until it had reassigned every job, so that arrivals would not [take the room of its own jobs](bugs/arrivals-take-dead-workers-room.md). But it knows how much those need, unless its leader is new or a worker is listing its jobs. It now offers the rest.
`ManyJobsTest.otherZonesAreOffered…` saw offers of nothing before. That change came after these runs, and was not timed.

## What is left

- Counting the waiting jobs for `custody takeover` reads every job's row and last payment, again and again. It was the sink leader's busiest thread, at about 5 µs a row on starved cores.
- A job's copy is read four times: for the page, the review and two entries. Followers make the last two reads too.
- A dead worker's Reassigns are still ordinary work, in groups of 2,048. On three cores, messages waited up to a second behind them.
