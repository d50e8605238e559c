# Repeats, and answers that must be true

Every call can time out after taking effect, so callers repeat. The rule: the same request hears its
first outcome; another takes effect or is refused, and never hears the old success. 0.2.0 compared ids and
not requests. These are the ways in which that showed, on real processes, and what replaced each.

## A repeated create

`job create` timed out and said that it was safe to repeat. The repeat drew a new request id, heard "the
id is taken. Choose another", and an operator who obeyed paid 4,000 on a loan of 2,000.

| Option | Why not, or why |
| --- | --- |
| Derive the request id from the request, as `job import` did | The id is in the public lineage, so it is an unsalted hash of the state, and a small state was guessed from it in under a second. It also cannot tell "made now" from "made last year and ended" |
| Compare with the Create's salted hash | The salt travels with the state, and is erased when the job leaves |
| Keep the salt at the first zone | That zone could then test guesses against every later Seal |
| **Keep a plain hash of the first state in the first zone's own row** | Chosen. It is never served, and is of a state that this zone was given. 34 bytes a job |

The reply says `created` (this request made it), `same` and `ended`. The last comes free with the reservation.
Only the first zone can compare, so a create sent elsewhere hears where the job began, and no advice to make another.

## A repeated move

The client sent a pinned move to the job's present holder, which had never held that epoch and said
"nothing was sealed" of a move that was done. With a request id and no epoch it pinned afresh, and could move the job again.

- Remembering pins in the client fails in the case that matters, a program that restarts.
- Asking every zone makes each such move depend on all 40.
- A new call, "who sealed this?", would scan a job's history on the leader's loop.
- **Chosen:** walk back with `GetRecords`, which is paged, through the zones that have had the job. A move with no id of its
  own pays nothing for this, nor does one that pins the present epoch or moves a job for the first time.

## A refused move

A refusal was not remembered, so a repeat, or an older copy still in the network, could seal after its caller had heard `GAVE_UP` or an operator had aborted it. Calling refusals
retryable would have left that stray copy. Each refusal already waited for a barrier, which costs what an entry does, so **it is now an entry instead**, and a row of about 100 bytes that is kept like a verdict.
The simulator requires every request to hear one outcome, and no Seal after a refusal.

Those rows were kept for any request, even for a job that never existed, so an operator's script in a loop could fill the disk.

| Option | Why not, or why |
| --- | --- |
| Forget the oldest | A repeat of a forgotten request can seal |
| Store none for an epoch that the zone has never held | The job can arrive at that epoch, and a stray copy then moves it |
| So many for each job and epoch | Ids of jobs can be invented too |
| **Room of 64 MiB, and 128 bytes for each leaf** | Chosen. Past it, a move that cannot be made gets a retryable error and no outcome, so nothing is promised and nothing forgotten. Moves that can be made go on, and make room. An operator's abort is always stored, and so are [ten more a second](bugs/K4.md) |

The log decides, and not the leader, so a deposed leader never says that a move changed nothing.

## Drains

The feed of moves was a list in the leader's memory. Replaying history after an election would repeat moves, and a feed in order of leaf would stop at one stalled Seal. So each entry that
counts moves stores their leaves, and the cursor numbers those rows. A watcher hears of a move one entry later than before.

A drain's id now answers only its own plan. The first pace is kept, since `drain pace` changes the plan and the
first request must still match. A second drain with the same selector is refused by the first's name: in 0.2.0
a corrected `--to` sent half the jobs to the wrong zone, at twice the pace. Replacing the first was
the other option, but one operator would then end another's drain without knowing. The leader judges this, with the
plans that it has proposed and not yet applied, because a log of 0.2.0 must replay as it was decided.

A drain exited 0 with a shard down, and the emptied zone then made 428 to 567 payments. Naming such jobs when the
drain gives up is not enough: the late Admit then counted the job and struck it off the list. Holding the settlement
back until the sink answers would keep states in the zone for the length of a sink's outage. So the job's row notes the
move, and whichever of the verdict and the sink's answer comes second counts it. Both write that row anyway.

A refusal by a destination was remembered for the whole drain. It now lapses with the advert that the job was sent by.

## A stay rule is a standing order

The eviction ran once, and jobs that had nowhere to go stayed for ever.

- An eviction that never ends would hang `policy set`, which should name what is stuck.
- Starting it again on a timer would log the whole list of stuck jobs each time.
- **Chosen:** the leader keeps the set of jobs out of place, from one scan for each rule, and looks at 1,000 of them a
  second. It restarts the eviction when one has somewhere to go, and backs off to a minute if that moves nothing.

## Where a job can pay

A drain put 10 of 20 jobs into a written-off zone, and others into a zone that the sink did not know. Each shard now
says which zones it knows in its answer to the probe that zones already send.

The first design logged that view in each zone, so that a new leader need not wait for the sink. It is not needed: the
destination's answer to a ping, which a leader awaits anyway, already says which shards serve it. That also covers a sender
that is cut from the sink. When neither reaches the shard, the sender's last view holds only if the destination has not been silent
since, because a zone must be silent to be written off. A write-off that lands between the view and the Seal strands that job, as it
does any that is in flight.

## A write-off finishes

Transfers to a lost zone stayed open for ever. Closing them all as stranded would be wrong: the lost zone may have
admitted a job and passed it on, with only its verdict lost. So the sender shows the sink its Seal again. `STRANDED` closes the
transfer and keeps the state. A head beyond the verdict's place proves an Admit, since only the sender can follow an Abort, and the state is erased.
