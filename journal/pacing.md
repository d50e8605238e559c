# When a job is stopped

**Problem.** A drain of the mix of sizes filled 31 to 38% of the uplink, and stopped a job for 0.7 to 1.7 s at p99 ([baseline](measuring-evacuations.md#the-baseline)).

## Where the time went

[A patch](patches/trace-runs.patch) logs when each run enters each phase. This is `evacuation` with 60,000 jobs before any speed work, on 20 cores of a shared machine. It is one run, for medium states on the 79 ms route.

| Stage | p50, ms | p99, ms |
| --- | --- | --- |
| The worker hands back the state | 7 | 24 |
| The Seal is committed | 34 | 128 |
| It is signed, and the stream takes it | 5 | 380 |
| From there to the verdict, less the round trip | 217 | 861 |
| Of that, the receiver's check that it leads | 19 | 95 |
| Of that, the receiver's commit | 24 | 294 |

So most of a stop was a queue for the link. The window aimed at 600 ms of queue, and could not tell where that queue stood. The transport's own limit held the rate down.

## One rule

A run is stopped only when every stage ahead of it has room (`Pace`). The stages are the sender's log, the link and the receiver.

| Option | Verdict |
| --- | --- |
| One window, with a smaller aim | Not built again. [200 ms once starved](runs.md#the-window-was-starving-the-pipeline) a drain of small jobs, because the sender's own work used most of it. It also learns of a narrow link only a round trip late |
| Stop nothing while a stage's oldest run is late | Not built. One lost message would idle a route for a round trip |
| **The link says what it has queued, and how fast it sends. The sender and the receiver each have a window** | Chosen. The usual bottleneck is then observed, and not guessed |

- The sender's window is never below the old fixed 3 MiB. That is 25 ms of the mix and about 200 ms of small jobs, so a drain of small jobs keeps its pipeline.
- The first form counted a run from its Stop to its Seal, and again once the link had it. In the 2 ms of signing between, the link seemed empty, and a second run started. `PaceTest` showed every other run stopped for 60 ms too long.
- Small requests ignore the link and the receiver's window until the receiver is heard while a verdict is 150 ms late. That was a second. At first they obeyed the link always. In `timeout-race` they then stopped being sealed into the cut, their line filled, and 12,795 of 59,150 moves were refused.
- The window no longer waits for the sink's answer. Only the old gate, at three seconds, holds a drain back for the sink.
- `Loading`, `PeerRoom` and `SpareRoom` stay. They decide where a job may go and what may be logged, and not when a job stops.

The first run with the rule was worse: 23% of the uplink, and stops of 1.1 to 1.6 s. Commits took up to 800 ms on a disk that others were using, with each state still written 18 times. No rule about queues can hide such stalls.

## The order of jobs

A small state costs the sites time, and a big one costs the link time. Smallest first would get 70% of the jobs out in the first few seconds, but would leave the link idle meanwhile. So the two sizes take turns (`DrainQueue`).
States over 256 KiB went last, and are [now spaced out](evacuation.md#huge-states). A 4 MiB state holds a log for 60 ms or more, and at the end no small state is behind it.

That showed the next limit. The last 15% of the bytes went at 40 MB/s, because a log took a big state in three pieces of 128 KiB at a time.
Pieces of 512 KiB were written and dropped untimed, since [small ones](big-states.md) keep other moves quick beside a lone big one. Instead an entry takes several pieces while more than one big state waits, and holds 768 KiB where it held 384.

Big states on several routes share the uplink, so each crosses that many times more slowly. Sending one at a time would cure that, but would idle all links but one where they share no uplink. The leader cannot tell the two cases apart, so this is left. It grows with the number of destinations.

## Other moves at a receiver

A requested state of over 96 KiB waited for the log behind a drain's backlog, and 2% of the mix is 256 KiB. It now goes first if it is the only one from its source, as a sparse flow does in a fair queue. A queue for each source would be fairer still, but a change of policy and the pieces of big states both rely on one order. This change has no test, and was not timed by itself.

## Not just before a payment

Only the worker knows when a job is due.

| Option | Verdict |
| --- | --- |
| Inventories list the jobs that are due soon | Not built. The list grows with the jobs, and is up to 500 ms old |
| The leader reads the due time in the answer to its Stop, and starts the job again | Not built. The job would be replayed, and a big state would cross twice |
| **The worker may decline a Stop** | Chosen. It is exact, and older workers ignore it |

A job is tried again after 300 ms, and stopped at the fourth try in any case. That can add 0.9 s to a drain's end. So a drain asks only where the link adds 30 ms or more to a stop.

## A line that is bounded by time

[An earlier design](overload.md#admitting-by-the-wait) told floods from bursts with several thresholds. `LineLimit` has one rule. A line that has not emptied for half a second may hold what left it in that time. Otherwise its limit doubles, up to the old 12,288.
A line does not count as busy while its destination is unheard, so a cut or an election refuses nothing new.

**It did not cure the flood.** With the cluster on four cores of a busy machine, 9,000 to 57,000 moves offered a second were done in 3.5 to 4.6 s at the median, and 6.0 to 7.1 s at p99. Release 0.3.1 had given 2.7 to 4.1 s and 4.0 to 7.5 s on another day. At 9,000 a second the zone itself refused nothing.
[They waited at every stage](overload.md#counting-moves-until-they-are-answered), and `Admission` has replaced `LineLimit`. A line of big states is also still bounded only by the least count, 1,024.

## Results

**The floors are missed at a fifth.** Each column is one run. All have states written once, and an early form of the new transport. Times are in ms over their floors.

| | `evacuation`, 200,000, without the rule | The same, with it | `evacuation`, 60,000 | `sick-zone`, 20,000 | Floor |
| --- | --- | --- | --- | --- | --- |
| Machine | Quiet, 32 cores | The same | 20 cores, shared | 20 cores, shared | |
| Seed | 9200 | 9200 | 1 | 1 | |
| Drained in, s | 57.4 | 53.9 | 13.8 | 25.8 | |
| Share of the uplink, % | 48 | 51 | 60 | 71 | 70, or 60 when sick |
| Stop p50, up to 256 KiB | 150 to 161 | 183 to 205 | 90 to 105 | 125 to 156 | |
| Stop p99, up to 256 KiB | 710 to 1,015 | 773 to 860 | 177 to 233 | 323 to 682 | 300 |
| Stop p99, 1 MiB; 4 MiB | 784; 958 | 537; 777 | 556; 713 | 434; 1,427 | 300 |
| Latest payment | 1,425 | 1,062 | 651 | 635 | 1,500 |
| Other moves' p99 | 191 | 434 | 155 | 53 | 150 |

The second run's drill failed: its proxies lost 1,219 packets by falling behind. They lagged by over 200 ms in both of the first two runs. So that pair shows no clear gain from the rule, and other moves were slower with it.
The last two runs precede the fuller entries, the rule for a lone medium state, and the receiver's allowances for a run's own bytes and jobs. Those may have made things worse, and should be timed by themselves.

- A cold drain of 150,000 small jobs on the quiet machine took 2.67 and 2.61 s without the rule, and 2.64 and 2.79 s with it.
- In `timeout-race`, 50,095 transfers were unsettled at most, and all ran 2.3 s after the heal.

### What we meant to try next

[A later trace](evacuation.md) found this queue, in the UDP thread.

In the second run, a verdict on the 10 ms route took 399 ms at the median, and the receiver needed about 30 ms of that. The sink's answers were as late. So a queue stood at the sending zone, where the rule cannot see it: its UDP thread, its loop's input or its proxy. Which was not found.

By reading, the receiver's window fails to shrink for such a queue in two ways:

- It learns nothing while under half full, and it had grown to about 20 MB in the smaller run. A late run of a drain should shrink it to what the route holds.
- It takes the least round trip from the last 2 to 4 s of pings, and those wait in the same queue.
