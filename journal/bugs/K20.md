# K20

**Found by** the project's own drills, in [full-size.md](../full-size.md#a-bad-day), and again by a tester (a model) on 20 cores. When CPU was short, `bad-day` stalled moves for 34 to 112 s after the heal.

**Reproduced small.** In `Wan`, forty senders each send 35 KB four times a second on a link with no cap, while readers at both ends stall for up to 100 ms at random. Shares fell to 10 kbit/s, and the median batch took 25 s.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A stall delays reports, and a crowd cut its pace at each such finding | A queue drains no faster than its senders yield, whereas what a stall held up arrives at once. Where delay keeps falling that fast, only what is over twice those falls counts as a queue (`Stalls`). Cuts that were made before that was known are undone, unless the link has overflowed |
| A backlog was counted for 500 ms after its end. At a fortieth of the pace each routine batch was one, so the crowd never broke up | It is counted for only as long again as it lasted, and at least 120 ms (`Crowd`) |
| A found rate was held for 20 s, before a slow climb | It is held for 10 s at most |
| Workers' copies fed themselves | [payments-never-recover-from-a-cut](payments-never-recover-from-a-cut.md) |
| A datagram that was 30 ms late counted as lost, so reordering looked like overflow. The tester of the core (a model) found this | The receiver waits as long as datagrams have lately been late, up to 500 ms (`Arrivals`) |
| Half-arrived messages could hold all of a process's room, while the older ones that reports list had none. That deadlock was for ever. The tester of links (a model) named it from reading | A link's oldest message is not kept out by its later ones, and those leave 16 MiB free (`Receiver`) |

**Tests.** `RecoveryTest`, and `CodedLinkTest.aCrowdBreaksUpOnceItsBacklogsAreOver`, which is restored unchanged. Each of the five failed before its fix. No other test's bounds changed.

| Simulated, seed 1 | Before | After |
| --- | --- | --- |
| A batch under stalls of 100 ms, for a minute: median, most | 32 s, 88 s | 5 ms, 3 s |
| The same with 1% loss, and stalls of up to 2.4 s too | 39 s, 86 s | 52 ms, 21 s |
| A batch once a crowd's backlogs are over, p90 | 4,257 ms | 13 ms |
| 20 MiB after a link of 340 ms has had 250 kbit/s for a minute | 31 s | 19 s |
| 60 MiB through 200 ms of jitter | 232 s | 3 s |

**What failed.** We first tried a floor: delay alone could take the pace down to only 30 or 40% of the last rate that loss had proved. At 40% the floor overfilled a shared link of 100 Mbit/s, and 3% of small messages were late. At 30% it was too low for forty workers, and a socket that overflowed in a stall passed for proof.
Undoing earlier cuts even after an overflow drowned a link of 2 Mbit/s. Holding a rate for only 5 or 8 s left a TCP flow beside it less than its tenth.

**Cost.** Where a link is both narrow and short of CPU, the pace goes more by loss, so small messages beside a backlog are late more often. A narrow link is probed twice as often. After reordering, a real loss is repaired later, for some tens of seconds.
`anOverflowDoesNotFeedItself` passes on its own seed, but one of its six cases fails on four of the seeds 2 to 6. Before, it passed on seeds 2 and 3, and we tried no others. That was the weakness in [K26](K26.md), and all six now pass.

## On real processes

Those fixes did not cure the drill. [Three more causes](busy-zones-copy-their-advances.md) were found by tracing it. Every run is listed.

| Scenario, cores | Code | Result |
| --- | --- | --- |
| `everything-killed`, 2 of a busy machine | The fixes above | A longest stall of 24 s |
| `bad-day`, 20 | The fixes above | 25,923 violations, and a longest stall of 108 s. It settled 97 s after its traffic |
| The same, twice, with traces | The same | It settled after 81 and 86 s. The record was not checked |
| The same, with traces, on about 15 cores, since others used the rest | With the three more | All but z26 settled after about 30 s. The record was not checked |
| `bad-day`, 32 | 3b5cef2d | No violation. The longest stall was 13.6 s, and all had settled 6 s after the traffic |
| `bad-day`, 20, beside other work on the rest | 3b5cef2d | Two zones [lost a majority of their disks](drill-loses-a-majority-of-disks.md), so it was stopped. The others settled about 80 s after the traffic |
| `timeout-race`, 12 of a busy machine | c9eb4640 | 50,000 transfers settled in 11.4 s |
| `everything-killed`, 2 that other work shared | c9eb4640 | **Failed,** at 36.8 s |
| The same, on a quieter machine | c9eb4640 | 29.0 s: 15 for the JVMs to start, 8 for elections, and the rest for the sink's wait and the workers |
| `bad-day`, 32, three times in a row | f2ae178a | **The first failed:** one transfer stalled for 30.1 s. The others had no violation, and longest stalls of 9.7 and 12.1 s |
| `bad-day`, 20, twice, beside other work on the rest | f2ae178a | **Both failed,** with 3,217 and 1,941 violations, and longest stalls of 56 and 46 s. They settled 73 and 48 s after the traffic |

In none of those five `bad-day` runs was a payment doubled, lost or early. The machine itself was slower in the first: the same set-up took 84 s, against 46 in the next two, and no more than half a core was idle for 85 s of the faults and their backlog.
Later fixes add two entries a second to each zone's log, for marks, and `bad-day` has not been run with them.

In the run on 15 cores z26 never came back, and rightly. The scenario wipes two of its followers 25 s apart, and later kills its leader. On so few cores the first had not finished its copy when the second was wiped, so most of its disks were empty at once, and it waited for an operator to vouch.

Before the faults begin, the jobs' payments and the peak rate already take 18 of 20 cores. During them, the start-up and compiling of restarted replicas take about 5. So a backlog builds on 20 cores whatever the links do.

We traced the first of the two runs on 20 cores, by each thread's CPU time every 10 s. From the first fault until its last 10 s, under one core was idle.

| Threads | Cores, in the 70 s after the traffic |
| --- | --- |
| The loops of zones and of the sink | 3.9 to 5.0 |
| Links, of zones, the sink and workers | 3.7 to 5.4 |
| The JVMs' compilers, mostly of restarted replicas | 2.8 to 3.8 |
| Those replicas' practice runs | 0.5 to 1.9 |
| The drill and its proxies | About 1.5 |

So a fifth to a quarter went to warming up, which moves no job, and most of the rest to threads that do. The trace cannot tell how much of what the links carried was copies.

## In 0.4.1

The longest stalls were between pairs of new leaders, and [one cause is fixed](probes-hold-up-dials.md). These runs alternated on 32 cores of their own. All six kept every promise. "Waited" is how long the machine's cores waited for their host, in all.

| Seed | Before: longest stall, waited | After: longest stall, waited | Of moves sealed as every leader died: before, after |
| --- | --- | --- | --- |
| 9211 | 21.3 s, 151 s | 15.5 s, 7 s | 21.3 s, 11.0 s |
| 9212 | 10.8 s, 2 s | 12.3 s, 1 s | 10.8 s, 12.3 s |
| 9213 | 27.3 s, 369 s | 28.2 s, 179 s | 27.3 s, 8.8 s |

The host's waits differ too much for these to measure the fix. A few pairs still took 8 to 26 s to connect, which led to [a second cause](crossed-dials-cancel-each-other.md).

At 2b038f05 the same three seeds kept every promise, with longest stalls of 11.1, 19.7 and 17.6 s. The cores waited 53, 34 and 18 s.

The median handoff of seed 9212 had risen from 0.8 to 4.2 s, so we suspected the fix for floods in `Inbound` and `Session` (75684818). We ran that seed alternately with and without it. The figures follow the host, and not the fix.

| 2b038f05 | Median handoff, s | Longest stall, s | Waited, s |
| --- | --- | --- | --- |
| With the fix | 1.1, 5.2, 0.9 | 5.0, 22.0, 4.6 | 1, 149, 3 |
| Without it | 1.8, 1.0 | 8.7, 7.7 | 8, 2 |

A third run without it exited with 1 and no report. Its errors were not kept.

## Every process restarts on a starved machine

We ran `everything-killed` on two cores beside busy loops, and read the stages from the logs. Each column is one run.

| Seconds until | 10 loops | 28 loops |
| --- | --- | --- |
| The sink's replicas listen | 14 | 23 |
| It has elected a leader | 4 | 7 |
| That has applied its log | 4 | 7 |
| Zones and workers have answered it, and every stalled job has paid | 12 | 27 |
| In all | 33.8 | 63.6 |

Every stage grows with the shortage, so none is a fixed wait. No leader handed over in either run. What remains needs less CPU, above all at a start.

**Test.** `SpeedDrills.movesSettleInTime…` is the second run. It is marked as a known bug, and is run by name.
The simulator has no cores to run short of, so what remains has no test but the drill.

Shortly before 0.4.0, [two runs on 32 cores](../release-figures.md#faults-and-instructions) had longest stalls of 21.5 and 23.7 s. None ran on 20.

## In 0.5.0

[Restarts crowd out the work that ends restarts](../short-of-cpu.md). That loop is weaker now, and the bug is still open on 20 cores.

[A second round](../starved-leaders.md) ended the collapse in a model of 8 zones, but not at full size. There one run on 32 cores stalled for 35 s.

[A third round](../patient-links.md) made a starved replica probe and dial less. The bug is still open: one run on 32 cores stalled for 18.8 s, and one on 20 collapsed. Restarted JVMs need more CPU than the machine has left.

## In 0.6.0

[A starved zone seals less](../sealing-less.md). In a model of 8 zones on four cores, the longest stall fell from 123 s to 40. The bug is still open there.
