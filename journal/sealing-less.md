# A starved zone seals less

**Problem.** On a machine that is short of CPU, moves take the cores that restarted replicas need. So zones stay without a majority, and sealed jobs wait. [Three rounds](patient-links.md) made each move and each wait cheaper, and `bad-day` still collapsed.

**Result.** In a small `bad-day` the longest stall fell from 123 s to 40. **That still breaks promise 4.** Each figure is from one run, on four cores of a machine whose other cores were busy.

## The rule

An unsealed job pays on, so a move that has not begun can wait. `Shortage` begins when the leader needs 4 s to get one of CPU, and its moves to at least two zones have had no verdict for 3 to 60 s. It ends when that is no longer so, or the slowdown is under 2.
Meanwhile each route stops jobs in one short turn a round, and a round takes a second for each route, up to 20 s. The moves that have gathered share one run.

| Option | Why not |
| --- | --- |
| Seal nothing until the stalled moves settle | A zone cannot tell a starved peer from a dead one. Two dead peers would stop all its moves, and its evacuation |
| Begin at one stalled route | One slow peer would slow the others |
| Go by CPU alone | A machine that is merely busy would break promise 5 for nothing |
| A limit on runs in flight, shared by the routes | It needs a fair queue among them. A turn for each route is fair by itself |

**Cost.** In a shortage a requested move waits up to 20 s more, unsealed, and a drain sends about one window a round to each zone. A zone with CPU to spare is unchanged.

**Test.** `StarvedZoneTest`. The simulator has no restarts that compete for cores, so it shows the rule and not the gain.

## Before and after

The scenario is `bad-day --seed 8817` with 8 zones, 240,000 jobs and 6,000 moves a minute. Each site, and the sink too, has its own faults from the full scenario. That is harsher than 20 cores at full size: handoffs took seconds before the first fault.

| | Before | After |
| --- | --- | --- |
| Longest stall | 123.5 s | 39.5 s |
| Violations | 1,353 | 516 |
| Most transfers unsettled at once | 10,014 | 2,627 |
| Handoff p50, p99 | 153 s, 202 s | 21 s, 61 s |
| Lateness p99, and the most | 7.6 s, 192 s | 1.4 s, 51 s |
| Settled, after the traffic | 133 s | 77 s |

Neither run doubled, lost or hurried a payment. The second had 50 minutes of other fixes too, and its set-up took 147 s against 175, so its cores were somewhat quicker.

**What is left.** The stalls that the report lists are of one drain's run from z01. Its leader was killed 3 s after a restarted follower had begun to listen, so the zone had no majority until those JVMs were ready. A start still took about 15 s.

## What the drill waits for

A run at full size had not settled 107 s after its traffic, a minute after its last requested move. The drill now says every 15 s which lines are open. Here they were the requested moves, then a postponed loss of a disk, and for the last 40 s only **the paced drain.**
A drain does not make up for time that it has lost, so it needs its whole minute after the stalls. In the first run too, the drill settled 3 s after the drain's end. That run at full size was not kept, so this is the likely cause there, and not a proven one.
