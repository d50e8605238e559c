# Large packets, replays and rolling restarts, on real processes

A tester (a model) tried these changes at 40cea425. Each cluster had two cores of a busy machine, so the times are rough. Nothing was lost, and no answer was wrong.

## Links

Each row moved 40 jobs of 400 kB and 40 small ones between two zones, 16 at a time. A fault began after 16 moves. Every move was done, and the audit passed.

| Case | Slowest move | With one zone on 0.3.1 |
| --- | --- | --- |
| An MTU of 1,500 | 2.0 to 5.9 s | 2.7 and 3.7 s |
| An MTU of 1,400 or 1,280, on new connections | 2.3 and 2.7 s, over QUIC | 3.4 and 3.1 s |
| The MTU falls to 1,400 or 1,280 | 6.6 and 6.9 s, over gRPC | 2.2 and 2.4 s, since it uses small packets |
| It falls while the link is idle | 6.1 s | |
| One direction drops large datagrams in silence | 7.2 s | |
| Either leader is killed | 3.8 and 4.0 s | 4.0 and 4.1 s |
| A cut of 5 s | 7.9 s | 6.8 s |
| 10% loss | 2.4 s | 2.4 s |
| UDP is blocked | 5.7 s | 6.0 s |

So large packets have a cost: a path whose MTU falls stalls once, for about 4 s.

At db449097, a drain of those jobs and six of 2 MB took 9.7 s while the MTU fell to 1,280. The drain back took 4.0 s while UDP became blocked. The audit passed.

## Replays, workers and admission

- A worker was killed after five jobs had paid. Four then replayed with another effect, no effect, another state or an end. Each failed with the right message. The fifth ran on, and nothing was paid again.
- A worker's connection was reset at both ends 15 times. It was back within 0.25 s each time. Its jobs kept their epochs 14 times.
  The other time, half of the jobs changed worker 5 s after a second worker had joined. We take that for levelling.
- A flood of 15,000 moves over 4 Mbit/s had 8,500 refused. Four seconds after it ended, a burst of 5,000 had none refused.

A live worker can be dropped if its connection goes dark several times in a row. Each time it waits longer before it dials again, up to 5 s, and the zone waits only 3 s. Its jobs then restart.
`Heartbeats` has not changed since 0.3.1. We left it, since that patience keeps a busy machine from a storm of handshakes. It was [fixed later](../bugs/a-worker-waits-longer-than-its-zone.md).

## Rolling restarts

A zone and the sink each had 12 restarts, half of them after SIGKILL. Each began as soon as the last replica served again. Ten stopped a leader, and there were ten new terms. So the confirmation in `Raft.noteStart` caused no election.
The slowest move took 1.3 s with SIGTERM and 3.9 s with SIGKILL. With restarts of its sink, 0.3.1 took up to 1.9 and 4.1 s.

## Why `RollingUpgradeIT` failed twice

[Both failures](../connections.md) came while a benchmark had the same two cores, at about 28 times the test's weight in the scheduler. We ran a copy with 11 restarts, which kept its logs and printed each late payment.

| Run | Latest payment by the wall clock | By the fair clock |
| --- | --- | --- |
| The copy, on two cores | 327 ms | 241 ms |
| The copy, under bursts of load of that weight, for 60% of the time | 5,868 ms | 1,442 ms |
| The copy with **every process on 0.3.1**, under such bursts for 70% of the time | 5,455 ms | 736 ms |
| The whole test, on two cores beside four busy loops at the lowest priority | 1,846 ms | 730 ms |
| The whole test, in a run of all tests | 994 ms | 856 ms |

In the second run, the stalls began with jobs that were moving. The worst came while a JVM was starting, with both zones' leaders on 0.3.1. The handover before it took 0.3 s.
The failures name z01/replica-1 because it is the first process to be upgraded, and the last to be taken back. Its first turn includes the cluster's first moves, on cold JVMs. Its turn of taking back includes an audit.

`FairClock` does not make up for all of such starvation. A likely reason is that it waits for a core once a tick, while a move waits at each of its many hops.
We did not get it past 2 s, and the failed runs kept no logs of their processes. So starvation is the likely cause, and not a proven one. The test is unchanged, since `./test` gives it cores that only jobs of the lowest priority share.

A third failure, later, kept its logs, and showed [a race in the product](../bugs/dial-answered-by-a-stopping-replica.md). That race needs a dialer of this release. The first two failures had at most one such process, so it probably does not explain them.

## Not tried

IPv6, the sink's window under a flood, and the replay of a live job.
