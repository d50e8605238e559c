# The drill

## The problem

One payment made twice is the failure that matters, and a zone that has that bug will also report that all
is well. So the drill had to judge from evidence that does not depend on the zones being right, at 2 million
jobs, without its own cost showing in the latency that it reports.

## Decisions

**Record first, judge later.** The runner writes down calls, faults, the ledger and every zone's certified
records, and judges nothing. The checker reads only those files. A record can therefore be checked again by a
stricter checker or another program, and each check is tested by spoiling one field of a flawless record
(`CheckerTest` fails if a check has no such case).

**Replay the job.** Counting steps would miss a job that resumed from a stale or swapped state. The stand-in
job's payment is a hash of its whole state, and the checker computes every payment and every sealed state anew.

**A shuffle on disk.** Facts are hashed by job into up to 900 temporary files, and each is checked alone. What
still grows in memory is the scenario, one entry for each job and one for each handoff. On 32 cores, fetching
and checking 470,000 records and 380,000 payments took 13 s and 11 s. Neither has been profiled.

**Two tests of R6.** Comparing the sink's clock with the client's works only on one machine. So the drill also
reads the sink's count of payments four times a second: a payment of the old epoch whose sequence is above a
count read after "done" came too late, whatever the clocks say. It also writes in the old epoch itself, as step
0, which no sink pays, so the probe cannot spoil the ledger that it is about to judge.

**One thread issues every line** and blocks on nothing; events are compressed on another. `send_lag_ms` shows
what is left: p99 3 to 6 ms on 32 cores with the cluster beside it.

**Jobs rest for a second between generated moves.** Under plain Zipf 0.99 the hottest jobs are drawn faster
than they can move, and a drill "at 30,000 a minute" would really make fewer. With the rest, `peak` did 39,936
of 39,936.

**A kill heals when the process is launched again.** For a while it healed only when the replica listened, since
with a load average of 200 a launch took most of promise 4's 30 s. But an operator waits through the launch too, and
a start that hung would have excused any stall. The checker now ends a harm at its `for_ms`.

## The first end-to-end version

"Mark the first end-to-end version" (3835439). The figures are single runs at b4fcfa7 on a 32-core AMD EPYC VM,
each `./custody scenario NAME | ./custody drill -`, with no violation.

| Scenario | Result |
| --- | --- |
| `peak` | p99 410 ms; overhead p50 13 ms, p99 102 ms; 22 ms of CPU a move |
| `exodus` | p99 381 ms; overhead p99 72 ms |
| `drain` | 150,462 jobs in 7.8 s |
| `drain-storm --per-minute 0` | 150,773 jobs in 11.7 s; other moves p99 457 ms; longest blackout 835 ms |
| `timeout-race` | 50,000 caught, 16,666 of them admitted before the heal and 21,171 returned; all running 4.3 s after it |
| `minority` | 30 leaders harmed; longest pause 2.3 s. With 5 replicas, at bbcc55c: 1.9 s |

## What the drills found

All ten small scenarios passed on their first run. Every bug needed volume, or a starved machine.

**A job slept through its arrival.** `cuts` had 9 violations in 65,147 moves and `chaos` 2 in 247,701: jobs idle
for up to 60 s after a heal. Each had a payment in flight at its Seal, and an Admit that reached the sink through
a peer, whose word on the last step is not believed. The new worker wrote the step again, heard `REPEATED`, took
it for its own and slept for a period. The worker could have treated any first `REPEATED` as a reason to go on,
but that would also hurry a job whose reply was merely lost. The sink knows which epoch paid, so it now answers
`OUT_OF_ORDER` ("Tell a new holder that an earlier epoch paid its step", 223018b).

**Verdicts went unheard for 16 s.** On a loaded machine `timeout-race` took 19.5 s after the heal. The receiver
wrote Aborts within a second, and the sender wrote the first Return 16 s later. The likely cause, read from the
code and not proven: the sender replaces a stream after 700 ms of silence and resends everything, and verdicts
owed to the old stream were dropped ("Send verdicts owed to a replaced stream down its successor", bbcc55c).

**A backlog made leaders deaf for good.** `chaos` at 240,000 a minute, on a machine with a load average of 150,
left four of five zones unable to answer, minutes after the traffic had ended. Thread dumps showed each leader
inside one flush, hashing peers' bundles. A new leader took its unconfirmed jobs in hash order, so each advance
needed a record or two from hundreds of stored bundles, far more than the cache holds. Now such jobs go in the
order of their bundles, a message draws on 64 at most, and a flush yields after 20 ms ("Prove a scattered
backlog in small turns", 0eac9e0). Restarted on that code with 8 cores of the same busy machine, the
collapsed cluster's disks settled every transfer, and the zones held exactly the 100,000 jobs. It took a first
100 s of elections, a second start and about 110 s more. The old code was not given the same restarts.

**Forty zones did not fit.** At bbcc55c `full-size` held the load average above 100 on 32 cores, and its 41
sites had 1,638 elections. It had not settled 170 s after its traffic ended.

## When a move stopped making a job pay

The first payment after an arrival had been the proof that a job ran, the end of its blackout and the end of a stall. Once due times
travel, that payment may be a month away.

| Option | Why not |
| --- | --- |
| Ask the zone whether the job is running | It is the zone's word, and says only that an order was sent. Polling 150,000 jobs is a load of its own. |
| Give drills short steps | 2 million jobs would pay many times the real rate. |
| Have the worker write to the sink on arrival | It puts a cost in every real move, for a test's sake. |
| **A line in the worker's log, and waiting for the payment where it is within a minute** | Chosen. A drill of jobs that pay each minute takes up to a minute longer. |

The line is the product's own word, so it only ends the blackout. A job that is due must still pay within the 30 s, and one that falls
due later is timed again from then.

**A rolled-back sink could pass.** It pays the lost steps again, so its ledger has no gap and soon outgrows every count that the drill read. Only
the payments' times differ. The drill now keeps the newest payment at each look, and the final ledger must hold them all.

**Salts cost a check.** The checker can no longer compute a Seal's state hash. It compares it with the ledger's for that step, and the next payment shows that the state was right.
