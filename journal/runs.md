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

With all five, the same run's longest stall was 3.8 s, where it had been 30.0, and its p99 was 43 s, which is the cuts' own length. The proxy dropped 30,000 packets that time, so the load was not quite the same.
Later, what piles up behind a full channel was moved to the line of repeats, which leaves a sixteenth of the channel free. New moves had waited 2 to 3 s behind it after a cut.

## One window

`Admission` told floods from bursts, `Outlet` sized a drain's window by Little's law, and neither knew the link's rate. Now each
destination has one number: it doubles while runs are done in time, and otherwise shrinks to what would have been. "In time" was a round trip and 200 ms, until
[that proved too little](#the-window-was-starving-the-pipeline).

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
  doubts every other one, and taught it the link's speed. That gave 150 s, so the guess was wrong or small. [The cause](#a-narrow-link) was found later.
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

## The leaders' share of a drain

**Problem.** A cold drain of 150,000 took 5.7 s on 32 cores, and we blamed the sender's loop. Figures here are single runs: on a 32-core machine that other
work shared, so wall times vary by a fifth or more, or on a quiet one of 8.

### The window was starving the pipeline

With the loop down to 22 µs a job, which is 3.3 s, the drain still took 5.3. So we logged when each run entered each phase. A run took 230 to 300 ms through sites that were only
busy: 45 stopping, 55 sealing, 22 signing and 120 for the verdict. The window aimed at 200, so it stayed near 1.5 MB, and on 8 cores at its least. The stages took turns.

| Queue allowed | `drain-storm --per-minute 0` | Other moves' p99 there | Cold, 8 cores | Cold, 32 cores |
| --- | --- | --- | --- | --- |
| 200 ms | 5.0 s | 473 ms | 16.3 s | 5.2 s |
| **600 ms** | 4.3 s | 462 ms, after the changes below | 14.8 s | 5.4 s |

The 200 was there to keep a queue from the sink, where every move waits in one line. A backlog's advances now have their own outbox instead, so a lone move's is small and goes first.
The window also grows by the room that a run shows, up to fourfold a round trip. Following a longer route (6c6da55a) is not what held the drain back: the window was as small with no link delay at all.
The price is that a drained job stops for longer. With the wider window the sender's loop is 86% busy and 6% paused for the collector, the receivers' 63% and the sink's 55%, so the loop is the bound again.
On 32 cores with no delay that left nothing to gain.

### Each job's cost

Microseconds of the sending leader's loop, by async-profiler. The first column is scaled from the 55% of a drain that its profile covered, on 8 cores, so only the proportions compare.

| | Maps and rows | Notes on the job |
| --- | --- | --- |
| Choosing and stopping jobs | 6.1 | 1.0 |
| Reviewing workers' jobs | 0.9 | Under 0.25 |
| Packing envelopes and advances | 2.9 | 1.2 |
| Verdicts | 2.7 | 1.8 |
| The sink's answers | 1.3 | 0.4 |
| Workers' states | 1.4 | 1.1 |
| The drain's feed | 1.3 | 0.4 |
| Applying, which changed at the same time | 10.4 | 5.7 |
| The whole loop | 44 | 22 |

- **Notes.** The zone keeps one object for each active job, and the leader hangs its move, placement, Stop and unlogged confirmation on it. Jobs that are alike are judged once a turn.
  The sink answers by leaf, in columns, which are logged as they came.
- **Hashing aside.** Opening a big run's verdicts and checking its states' receipts run on another thread. They were 1.2 µs of the loop. The gain in wall time is below our noise.
- **Not built: a run as arrays, with no object for each move.** Verdicts, aborts and retries arrive by job, so each would still need a way back to its run, and what remains is mostly waiting for memory: a job is touched in eight passes, far apart.
- **Not built: columns in the worker protocol.** Stops and their answers cost under 1 µs, which would not repay a second form of each.

**The 11 µs that twice etcd needs is missed.** Of the 22, the log, TLS and the carrier take 4.5, applying 6.3 and the leader's own work about 9, in pieces of under 2.

### A narrow link

Over 2 Mbit/s, 20 states of 1 MiB took 150 s. The carrier alone, simulated, takes 102 to 106. A trace showed that every state was sent twice. One takes 5.5 s, and the backstop doubted it at 5.3. The bulk
stream, having heard nothing for two seconds, was then replaced, which also erased the patience that had been learned. So our first guess had been right, and its cure was undone each time.
Both lanes now share a stream that pings keep alive, and the first patience is doubled.
