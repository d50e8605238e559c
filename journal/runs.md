# Runs

**Problem.** In 0.2.0 a move was not a thing in the code. It passed back and forth through 14 classes and ten tables, joined by
closures, and a drain drove the same sequence a second time. Three controllers and a set of zone-wide bounds guarded it, and they were
wrong in ways that real processes showed: 52,000 moves waiting for a cut zone got moves to a healthy one refused, and a drain over
2 Mbit/s stopped jobs that the link could not carry for minutes. Resending inferred loss from order, which the QUIC carrier does not keep.

Figures are single runs on one virtual machine of 8 cores, which these scenarios saturate, or counts from the simulator. Options
with no figure were weighed by reasoning only.

## The shape

A `Run` has a phase, and is one Stop, one command and one message. Drains fill runs. Requests join the last run in their line if
it has the same requester and reason, which needed a column of request ids in the command.

| Option | Why not, or why |
| --- | --- |
| A run is also the unit of resending | 50,000 lone moves sealed into a cut would go again as 50,000 messages, each with its own certificate to check. So the outbox holds moves, and packs them afresh |
| An abort splits off a run of one | A flag on the move does the same, and the run's accounts stay in one place |
| Columns of primitives, and no map by job | Verdicts, the sink's answers, retries and `abort` all arrive by job. One map is left |
| **"Done" from two flags on the move** | Chosen. It reads no row. Returns, disputes and write-offs still ask the log (`Outcomes`), as a new leader must |

A run is cut again when its states come back, since a worker may hand over 4 MiB where 256 B were stored.

## Telling that a message is lost

A replaced stream and a refusal are the usual ways. But the gRPC proxies and the simulator lose single messages, and promise 4 must
hold there too.

| Option | Why not, or why |
| --- | --- |
| A timer | A slow receiver gets copies, which slow it more. `BusyPeersTest` forbids it |
| Each pong lists the calls in hand | It needs the same allowance for what is still crossing, and a second mechanism for the sink |
| **A fence that speaks only of calls that have had time to cross** | Chosen. A wrong guess costs one copy, and doubles the allowance |

Only the oldest call is timed, from when it became the oldest, as TCP does. An allowance for everything in flight would have been 80 s
for a full window. A fence cost the peer two log entries, and now costs none.

### A wrong guess cost more than a copy

`chaos --zones 3 --per-minute 120000 --seed 7109`, with every process on 8 cores, left transfers stalled for 30 to 35 s. Run again, its p99 was 170 s. The replies' own times
showed where: the verdict took 2 s, and the sink 25 to 50. The drill's proxy had dropped 620,000 packets. The carrier sends what is a second late behind what is not, so a fence overtakes the
advances that it speaks of. They were given up and sent again, **and their answers, when they came, were ignored**. Once the delay passed a round trip and 200 ms, few answers counted and the copies kept it there.
Verdicts were always taken by what they say, which is why they did not suffer. We had suspected the order of resending, which was unfair too, but was not this.

| Change | Why |
| --- | --- |
| A late answer counts | Progress no longer depends on the guess |
| A late answer, or copies that fare no better, doubles the allowance, up to 8 s | Few copies. The cap also bounds big messages, which could wait 16 times their crossing |
| Small calls go 50 ms apart while the channel is a second behind | They merge, and share a certificate and a proof |
| New items and repeats take turns | New ones always went first |
| Nothing is sealed while every shard is 3 s behind | The backlog then waits with its jobs running |

## One window

`Admission` told floods from bursts, `Outlet` sized a drain's window by Little's law, and neither knew the link's rate. Now each
destination has one number: it doubles while runs are done within a round trip and 200 ms, and otherwise shrinks to what would have been.

- We first timed a run from its sending. Most of a drain's stopped jobs were then waiting in the sender's own log, where the window
  could not see them. Timed from the Stop, the median handoff in a drain of 150,000 fell from 633 to 328 ms.
  The drain went from 14.2 to 10.1 s, but the sink's and the zone's rows got cheaper between those runs, so we claim none of that.
- "A second of the link" is the least window at 2 Mbit/s, not the aim. A second's queue before the sink would delay every other move.
- Requests cannot obey a window that has yet to open: the mix at 500 a second has 2.4 MB in flight from its first round trip. Giving them
  four windows was not enough, since a cut left the window at its least. They now have 4 MiB until the destination is a second late.
- Room is checked when a run begins, and not for each job. Otherwise runs shrink to the gaps that others leave.
- A backlog is not a burst. With 50,000 moves waiting out a cut, moves to a healthy zone had a p99 of 2,315 ms as it cleared, since the backlog
  was trusted like any requests and filled the log's urgent line. Sent as a drain is, behind new requests, it gave 271 ms, and cleared no later.
  The first of those runs shared its machine with another drill.
- Over 2 Mbit/s, 20 states of 1 MiB took 151 s where the link needs 84, and none stopped for over 8.7 s. We blamed the backstop, which by its arithmetic
  doubts every other one, and taught it the link's speed. That gave 150 s, so the guess was wrong or small. The cause has not been found.
- Overload is one count for each destination. A flood towards a slow zone waits longer before it is refused than it did under `Admission`.
  That has not been measured.

## The entries of a lone move

A move needs one entry in each zone. Settlements, confirmations and marks waited 200 ms for another entry to ride in, which most zones do not see that often.

| Moves a second | Entries in both zones, waiting 200 ms | Waiting 1 s |
| --- | --- | --- |
| 12 | 2.06 | 2.02 |
| 3.3 | 4.02 | 2.04 |
| 1.4 | 5.02 | 2.04 |

Between sites there are four messages and the sink's two replies, which is the least. Pings add about six a move at 40 zones; letting one exchange
serve both directions would halve that, and was not built.

## What is left

In a drain the sender's loop spends about 21 µs on a move, and a follower's 9. The profile is flat: applying is 37% (settling 17, sealing 15), choosing
jobs 12%, verdicts 7%, envelopes 7%, the sink's answers 5% and advances 5%. Looking up a job's row by its id is 13%, spread over all of them. Twice batched
etcd needs about 11 µs, so it needs the job table as columns, with transfers and confirmations stored by the run.

On a 32-core machine that other work shared, the drain took 5.8 s and, when that was busier, 9.5 s. A third run logged where its moves' 250 ms went: about 45
stopping, 60 sealing, 30 signing and 110 for the verdict, so no one stage waits. On 8 cores `timeout-race` starves its leader, and the client refuses half of the moves.

The code did not shrink. What was `core.leader` had 4,773 lines and 78 numeric constants in 0.2.0. With all that this release adds it has
6,267 and 66, and 2,954 and 41 more in `workers` and `queries`.
