# Delivering payments to a bank

## The problem

Custody ended at a ledger. A model that tried it as a settlement operator had to write the payer itself: a cursor, a lock, an id for each payment, a way back for rejections, and a queue for those that a job could not take. Five steps in doubt never reached that payer, while `status` passed, and two operators could both have paid them by hand.

No protocol can make a call to a bank exactly once. So the design is the usual one: post at least once, under an id that the bank remembers. All the difficulty is in the id, and in never passing a payment by.

## The id

It must be the same for one payment after a replay, a move, a takeover or a recovery. It must differ for two payments, even of two jobs with one name. A step must be able to know it, and it may have 35 characters.

| Made from | Why not |
| --- | --- |
| The ledger's sequence | A recovery gives a lost step another sequence, and its old one to another payment |
| The job's name, the step and the line | After the sink halts with no log, the manual has jobs created again in a new federation. Their steps count from 1, so the bank would drop real payments as repeats, silently |
| Those, and the payment's contents | Equal instalments still collide. And a step that is computed again with another result gets a new id, and is paid twice, where the same id would have shown a conflict |
| Those, and the sink's root key | It needs no stored data. But it collides if the keys are used again, or if a name is used again after both the sink and a zone lost its Create |
| The job's salt, through the worker | The sink does not know the salt, and a worker of 0.4.1 would send nothing. The id would depend on who paid the step |
| **The hash of the job's Create, the step and the line** | Chosen. The Create has a salted hash, and a zone brings the same bytes back after a recovery |

It costs 10 bytes in each job's row, and 12 in each step that pays. The sink gives the tag to a live job's worker with each input.

- **The parts are not hashed together.** A person can read the step from an id, and a worker in any language joins three strings. An import from the database also gets the tag back from the id, for a job whose Create the log has lost.
- **The tag has 80 bits,** which leaves 13 digits for the step. Among a billion jobs, two share a tag with a chance of 4 in 10 million.
- **A job from before format 7 has the hash of its name as its tag.** Reading each one's Create at finalization would have put millions of random reads on the thread that pays. Such a job can collide only with another as old, in another federation.
- **A plain `Job` cannot know its ids.** Its step has no context, and it could hear no answer.

## The place

| Kept in | Why not |
| --- | --- |
| A file | Two copies cannot share it. After a recovery from an old log it is ahead of the ledger, and skips the payments that now have those sequences |
| PostgreSQL | The same, and it would make the database required |
| **The shard's own log** | Chosen. Any part of the log that survives has a place that covers only payments in that part |

The copy's memory can be ahead of a recovered ledger too. The first draft compared a version and the recovery's number in each note. That misses a restore with no log, and it still lets a copy read and post a job's later step before its note is refused. So a turn lives only in the leader's memory, and every read names it. An election costs the reposting of about 0.2 s of payments.

Safety does not rest on the turn. A paused copy that wakes posts only steps whose predecessors have their answers, under the same ids.

Two mistakes of an operator would lose or double money with no fault at all, so both are refused. One is a first start on a ledger that another program has paid. The other is a copy that posts to a test's bank. The starting point is a separate command, and no option of the process: left in a unit file, it would post everything again after `delivery end`.

## One failing job, or a failing bank

A single cursor stops at the first payment that fails. Memory for everything behind it has no bound. Copying failed payments to a queue would store them twice, and a busy job's queue would still grow.
The ledger can already list one job's steps. So a failing job is one row at the sink, with its first unanswered step, and the cursor goes on without it.

A request that fails whole does not say which payment was to blame, or whether any was. We thought of probing with an empty batch, but an endpoint whose database is down may answer that. So batches shrink from 500 to 64, 8 and 1, and only a payment that fails alone is blamed. While nothing succeeds, one request goes out every 2 s, so an outage delays few jobs. Retries have a backoff of their own, or one bad job on a quiet shard would slow every good payment.

A copy that cannot connect gives up its turn every 30 s, in case another can. At first each new turn filled the memory again, and in an outage the process grew from 267 to 486 MiB in six minutes, though its queues were bounded. It now reads only 2 MiB until a request has reached the bank, and stayed under 270 MiB for ten minutes.

## Answers

The first plan had `custody deliver` send each rejection through the job's zone, as any sender does. That has three faults:

- It needs a certificate that all 40 zones honour.
- A zone that is down makes answers pile up somewhere.
- A job that ends on a rejection refuses the repeat after a crash. The answer would be listed as unheard, and an operator would refund it a second time.

The sink already knows the payment, so the answer needs no encryption. The sink puts it in the inbox itself, in the entry that moves the place. The existing reminder wakes the job. It also means that no sender can forge an answer.

Only rejections go back unasked. An instruction for every payment would double a live job's steps.

## Steps in doubt

A released step does not enter the ledger again, since a job's steps form one chain and the database has one row for each. It waits in its own list, which `custody deliver` reads. So it arrives after later steps. Holding the job back instead would stop thousands of jobs until an operator wakes.
There is no `--all`. A step can fall in doubt after the operator has looked, when an excused zone returns, and it would be settled unseen.
