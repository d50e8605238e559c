# Proving replays and handed-back states

## The problem

0.2.0 paid each step once, but believed a worker about everything else. Each of these was seen on real processes.

| What happened | Result |
| --- | --- |
| A worker restarted with a jar that paid 50 a step, where the old one paid 100 | A loan of 2,000 paid 2,500 |
| A worker answered a Stop with the state after a step that it had not paid | 1,400 of 1,500 paid, or the job failed for good |
| A worker said that a job had finished | A loan that was owed was retired |
| A job with a period of 24 days moved 12 times | 13 payments in 26 s |
| A job asked for a delay of 10 ms | 59 steps a second, of 100 |
| An auditor of a third zone hashed a million numbers | The amount owed, in under a second |

## How a zone knows that a state is confirmed

The check sits between the Stop and the Seal, where there is no time for a round trip to the sink. These
options were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| Ask the sink before sealing | Up to 340 ms in series with every move |
| Always seal the stored checkpoint | Checkpoints need the same proof. And each arrival would replay up to 100 steps and wait a round trip |
| Let the sink refuse a Seal with a wrong hash | The Seal is signed by then, and the older state is overwritten |
| The sink signs each answer | 33,000 Ed25519 signatures a second, or a tree and a proof for each batch |
| A MAC, under a key that the zone fetches | See below |
| **A receipt with no key** | |

The MAC was the first plan. It needs a key in the sink's log, a way to send it that a relaying peer cannot read, and
a fallback for a new leader that has no key yet. Then we asked whom it stops. A worker that would forge a receipt
can as well write that state's hash, or any payment, to the sink, and get a real one. So the key stops nobody. What needs
catching is a mistake: a state, step or time that does not belong with the others. A hash that the sink computes and the
worker only passes on does that. It costs the zone one hash of the state and one of about 60 bytes, and works on
a leader's first move and while the zone is cut off from the sink.

Without a matching receipt the zone seals its stored checkpoint, as it does for a silent worker. A worker that has
paid nothing since its Start hands back no state at all, so a sleeping job's state crosses the worker's stream once
and is not logged again by the sender.

A finish has no such hurry, so the zone asks the sink. A receipt would have done for new steps, but a final step
that 0.2.0 paid has none, and one path is better than two.

## A replay is a repeated write

The sink already compared a repeated step's effects. With the state's hash in the write it compares that too,
so replays need no new call, and the Node worker has no replay code at all.

Writing every replayed step would cost 50 lookups a job on average: 2.5 million when a worker with 50,000 jobs dies.
But if the last step's state matches the ledger's, the next payment is right whatever came before. So the Java worker
writes only the last. It goes back and writes them all, 256 to a request, in two cases: to name the first step that
differs, and when the ledger has no hash, so that effects are all there is to compare.

In 0.2.0 a replay moved the run's state forward as it went, and offered it as a checkpoint. A wrong jar thus spoiled the stored state,
and restoring the old jar mended nothing. Now an unproved state lives only in its task.

## Due times

The worker reads no wall clock. The sink answers with how long is left, and the zone turns the stored due time into
a wait for each Start. A zone's clock that is ahead costs one refused write. One that is behind would make every arrival
late by as much, so the zone also hears the sink's time in each answer to an advance, and uses whichever is ahead. (At first only probes
carried it. The simulator found a zone that had just changed its keys, whose probes were logged and so had no time.) In case
both are wrong, a worker asks the sink after ten minutes at most.

The 10 ms job needed no finer alarms. Its time was lost in `due = max(now, due + delay)`. The sink counts from the
due time alone, so the job takes its five steps at each alarm.

## Salts

One salt serves a job for life, since a replay must reproduce hashes made in other zones. A zone erases it with the
state. A job from 0.2.0 gets one in the log before its next Start or Seal. Had the worker drawn it, a crash would
have left hashes in the ledger that nobody could reproduce.

## Workers that send no hash

Nothing that they hand back can be proved. Checking only the step number against the sink would keep their replays
short, but would pass the wrong state with the right number, which is the case that lost money. So their states are
never stored. Their word that a job has finished is taken, unless the ledger has no step or says that the job goes on:
otherwise their jobs could never end.
