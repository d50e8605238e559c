# Broken workers, timeouts and the sink's restarts

A model tested these on real processes, on one busy machine. Each row ran once. The drains had 60 jobs and `drain_patience_ms=12000`.

## Found

- [An eviction stopped its jobs eight at a time](../bugs/eviction-stops-its-jobs-eight-at-a-time.md). It is fixed.
- [A leader of 0.4.1 trusts a new worker](../bugs/old-leader-trusts-a-new-worker.md). It is open.
- Beside a sound worker, a new one that hangs got 30 of 60 jobs. They paid again after about 10 s, and the drain exited with 0. The manual now says so.

## Held

| Trial | Result |
| --- | --- |
| The only worker throws or hangs. It throws in a run with three elections | Eight stop, and the exit status is 1. They are named, except after the sender's election |
| It ends its process | Two stop, and seven workers had died when the run ended |
| Hourly jobs go to a sound new worker | All move, and none pays early |
| Seven scripts of earlier bugs | Six pass. In the other, one canary stops and is named, which is the stated cost |
| A create's packet is dropped, or the sink is away, until the command exits with 3 | No job is made later, even with the command's wall clock 3 h fast or slow. With 0.4.1's command it is, as that warns |
| A move to a silent zone gives up | It stays after the heal, with either command |
| At about 4,000 steps a second, the sink's leader is killed 3 s after a follower starts (three times), or the replicas restart in turn | No cold start. Payments resume within 2.4 s |
| Both followers restart, or all three replicas | The shard waits for the zone that is down |
| The sink is restored, one replica starts late, and the leader is killed | It halts, and its count of payments stays the backup's |

## Not tried

The Node worker, live jobs, versions, drains to standbys, and a paced drain with no sound destination. A worker of 0.4.1 in a zone of this release. Unary gRPC and HTTP timeouts, and clocks that run at different rates. Restores with an off-site log, and a follower with more than 8 s of log to replay.
