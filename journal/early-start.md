# Starting a job before the sink has its Admit

**Problem.** After a move a job paid nothing until the receiver had sent its Admit to the sink and heard back, and its worker had
written: three crossings of a link of up to 340 ms, where one would do. A prototype of 20 lines had cut the median blackout from 320 to 147 ms.

## When it is safe

Money never depended on the wait, since the sink checks epoch, opening record and step in one action. What the wait gave was that two workers
never run a job at once, unless the sink has fenced one.

| Rule | In the model, `lab/models` (`start.cc`) |
| --- | --- |
| Always start on the Admit | Pays once, but a silent worker runs on beside the new one |
| Start if the sender's worker answered a Stop | A zombie of an earlier epoch, whose Reassign the sink lacks, runs on. So may a worker that answered an earlier Stop and was started again |
| **Start if it answered the latest Stop, and the sink had the sender's opening record** | Holds |

A Stop carries a token that its answer repeats. Counting answers in order would need no field, but an answer can cross from an old stream or term.
A worker that repeats no token, as those of 0.2.0 do not, simply gets the old wait. The fact goes into the log with the Seal and travels in the parcel,
so it outlives either leader.

## The write that comes first

The Admit needs its signatures before it leaves, so the write often overtakes it. Refusing it would cost the round trip that was just saved. The sink's leader
holds the request until its epochs have opened, for 250 ms at most, and then treats it like any other. Holding decides nothing, so it needs no proof.

A write that has waited in vain is answered without being logged, since a zone that is cut off from the sink may have thousands. The worker
sends it again at once, and then backs off. It used to sleep until its next 50 ms alarm and compute the step again.

## What it gained

One machine of 8 cores ran three zones, the sink and the drill, with 100 ms round trips on every link and 40 moves a second. So no first payment can take less than 100 ms. Each
row is one run of the same build, with and without the rule.

| From the job's stop, in ms | Blackout p50 / p99 | First payment p50 / p99 | Jobs that were due |
| --- | --- | --- | --- |
| Waiting for the sink | 181 / 321 | 229 / 386 | 1,253 |
| Early start | 67 / 109 | 126 / 194 | 101 |

Fewer jobs are due by the time that they can step because that time is sooner, so the second p99 rests on few. The handoff's own overhead in these runs was 66 to 72 ms at p99,
which is most of what is left above the two trips. A first try, with 6,000 payments and 125 moves a second, saturated the machine: 347 / 729 ms before, and 171 / 355 after.

Two later runs of the early start were on QUIC, after moves had been rebuilt around runs. The first gave a first payment of 197 / 311 ms, with a handoff overhead of 200 ms at p99. Its
cause was not traced, though the host had taken 8% of that machine's busy time since it started. The second, in which the host took 0.5%, gave 116 / 134 ms for 89 jobs, and a blackout of 63 / 73 ms.

## At peak

The same 8 cores then ran three zones with 100 ms round trips, and 10,000 jobs that paid every 2 s. Times are above the 100 ms of the two trips.

| Moves a minute | First payment p50 / p99 | Jobs that were due | Handoff's overhead p50 / p99 |
| --- | --- | --- | --- |
| 30,000 | 27 / 130 | 163 | 25 / 99 |
| 30,000, waking arrivals on time | 57 / 140 | 219 | 42 / 126 |
| 12,000, the same | 44 / 139 | 70 | 28 / 107 |

**The floor of 100 ms is missed there,** mostly by what delays the handoff itself. That was not traced, and a lower rate did not cure it. Five zones saturated the machine.

By reading, a job that arrived a few milliseconds before it was due slept until the worker's next 50 ms slot, and then queued with periodic payments. It now wakes on time. These runs are too noisy to show that gain.

## Where the 130 ms went

The three rows above had two faults, and neither was in the first payment's path.

**They sampled only slow moves.** The drill took a job as due one period after its last *payment*. But a step is paid a round trip and half a slot after it falls due, since its wait
travels to the worker and its write back. So a job counted only if it was 150 ms overdue as it started, and the longer its move, the likelier that was. The p99 of 200 such jobs was
the worst moment of the run. The drill now takes the due time from the ledger, which gives several times the samples, and reports `first_payment_overhead_ms`, which leaves out the trips.

**That moment was the compilers'.** Sixteen JVMs on 8 cores spend their first 10 to 20 s compiling, and their first two collections took 100 to 350 ms each, in memory that the virtual machine had never touched.

The same scenario at f188fa38, from its twelfth second, with each stage taken from the records, replies, logs and ledger. Cells are p50 / p99 in ms above any trip.

| Stage | 20 cores of a shared 32 | 8 cores | 8 cores, again |
| --- | --- | --- | --- |
| Stop | 1 / 5 | 2 / 13 | 1 / 8 |
| Seal committed | 3 / 7 | 4 / 17 | 3 / 11 |
| Signed | 0 / 1 | 0 / 2 | 0 / 1 |
| Sent, until the Admit is proposed | 1 / 4 | 4 / 14 | 2 / 10 |
| Until the job may step | 4 / 9 | 7 / 23 | 4 / 16 |
| Until it is paid | 3 / 8 | 8 / 28 | 4 / 20 |
| **First payment** | **13 / 22** | **28 / 63** | **16 / 49** |
| Jobs that were due | 774 | 728 | 1,041 |
| The drill's old p99, over the whole run from cold | 112 | 1,066 | 490 |

No stage waits for a timer. Two commits and six hops between processes are all that is left, and each grows with the wait for a core.

| Option | Verdict |
| --- | --- |
| **Read the clocks while the write is held** | Built. A step that has only just fallen due needs a round of readings, which began after the hold. It saves a round trip inside the sink: too little to see on one machine, and not measured on several |
| Release the write once its Admit is proposed, not applied | Not built. It is at most 2 of the last stage's 3 ms, and the write could overtake a backlog's Admit in the log |
| Send the next step with a replayed one | Not built: R13 steps only from a confirmed state. So a job whose payment was in flight at its stop, and whose next is due already, loses a round trip to the sink. Only a period under two such round trips does that |

### On long links

`custody scenario peak --jobs 20000 --seconds 30`, with `step_ms` changed to 4,000 so that some 700 jobs are due: five zones, round trips of up to 340 ms and 30,000 moves a minute, after the scenario's
warm-up. It had 20 cores of a 32-core machine, whose disk and other cores ran builds and tests. Times are in ms above the trips.

| Commit, seed | First payment p50 / p99 | Handoff's overhead p50 / p99 | Beside it |
| --- | --- | --- | --- |
| 01dad6d8, 1 | 17.5 / 40.5 | 16 / 37 | Not noted |
| 01dad6d8, 2 | 49.5 / 134.5 | 37 / 124 | Not noted |
| The same again | 19.5 / 40.5 | 18 / 45 | The machine was half idle |
| 6e19ce98, 3 | 38.5 / 146.5 | 33 / 124 | A load average of 55 to 75 |

**So the floor holds, and the target nearly, while the handoff itself has cores. Twice it did not, and the floor was missed.** We blame the other work, but only the last run shows it.
A first payment takes between 4 ms less and 23 ms more than the handoff at p99, so there is little of its own left to remove.
