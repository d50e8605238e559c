# Models of the handoff and of restarts

**Problem.** Sampling misses interleavings. BookKeeper lost data to one dropped fence request, and
only a model checker found it. Two parts of this design depend on ordering alone: the handoff, and
the rule for a replica that restarts (R11).

**Tool.** spin is in Debian and searches exhaustively. TLC and Apalache are not packaged, and
Quint without them only samples.

## Making the searches end

| Model | Attempt | Result |
| --- | --- | --- |
| Restart | Separate steps for the election, the commit, each probe round and taking the floor | Unfinished at 19 million states (3 replicas, 2 terms, 2 entries, 2 restarts) |
| Restart | Those folded into the step that enables them; the first round's answers dropped; replica 0 campaigns first | 2.8 million states, 7 s |
| Restart | 5 replicas, 1 term, 1 entry, any may campaign | Unfinished at 4 million |
| Restart | The same with two candidates and two replicas that restart | 3.4 million, 16 s |
| Handoff | 3 moves and a Reassign | Too large for CI, so CI has 3 moves, and 2 moves with a Reassign |

Folding loses nothing: acting at once on an answer allows every behaviour that acting later does.
The handoff model has no message queue, since a committed record makes its messages deliverable for
ever. spin's `COLLAPSE` mode was a wrong guess: all the state is global, so it saved no memory and
halved the speed.

## What they found

**A leader must answer a probe with entries that it has sent but not yet synced.** R11 first said
that replicas answer "from disk". JRaft's leader writes its own log while followers write theirs.
So B acknowledges an entry, loses its disk and asks the leader, whose disk lacks the entry. B's floor
is then too low. The leader syncs, counts B's old acknowledgement and commits an entry that only it
has, and B and C elect C. `WITHOUT=AnswerUnsynced` is that trace.

**The second round matters only with five replicas.** With three, taking it out breaks nothing in
3.1 million states. With five, a candidate that holds B's lost vote can be elected, and then lose
its own disk, between two of B's questions, and the term gets a second leader.

**Asking again is needed for progress,** and it takes three restarts to show: two replicas take
their floor from an uncommitted entry, whose only holder then loses it.

**A leader need not forget acknowledgements for safety,** given the first finding: the model's
leaders never do. It must forget them to resend what the replica lost.

The handoff model found no flaw in the design.

## What they leave out

Those two leave out messages from a leader that has since restarted, snapshots, membership changes, signing, and an
operator's vouching. The handoff model has one job, and no Retire, relay or limit on unconfirmed
records. The simulator runs those on the real code.

## Due times, replays, marks, the early start and suspension

These five are C++ and not Promela. They were written before their code, with a checker of under 200 lines that
also asks whether the goal can still be reached from every state, and whether each situation that the
model exists for was ever met. `suspension.cc` has its own, which keeps only a hash of each state, and can walk at random.
`start.cc` and the instructions in `steps.cc` are ahead of the code.

Each rule is taken out in turn. The ones that looked needless:

| Without | What breaks | Found within |
| --- | --- | --- |
| A digest that covers the state as well as the effects | A wrong step that pays nothing passes its replay | 8,846 states |
| Counting a first delay from the highest of a majority's clocks, read after the write arrived | One slow clock makes the second step early | 46,029 and 59,960 |
| A mark that hashes the log, and covers records too | A restored sink that has caught up in count is served | 55,707 and 32,991 |
| Asking learners in way 1 | A term is won twice, with one disk lost during a promotion | 3.3 million |

**Two that came after their code** found more than those that came before. `witnesses.cc` had held while it knew a mark only as newer or not, and asked only about the zone that pays. With positions, and the zone that had paid, it showed [a relay's mark that hides another](bugs/restored-sinks-mark-hides-a-workers.md) and [a move that escapes the wait](bugs/restored-sink-repays-a-drained-job.md). `coldsink.cc` replaced it along with [its rules](cold-start-gate.md). `halt.cc` found [two ways for a halt to spread](bugs/K12.md).

**Fitting two cores.** The widest searches have 6 to 27 million states each, and need up to 5 GiB. They are
in `long-cases`. Every rule's counterexample is within the bounds that remain, and the 98 cases take 174 s, or 333 s of CPU,
on a busy machine.

## Giving up data, and vouching

These rules were added to `suspension.cc` after their code, which had passed scripted tests and the Raft simulation. The model found three faults within minutes:
[a lost commit](bugs/dropped-log-hides-a-return.md), [a site that no vouch revives](bugs/recalled-log-is-the-longer.md), and [a majority that stalls](bugs/later-survey-raises-the-floor.md).
The lost commit takes three entries, a rollback and a drop. The full searches had two entries, and a random walk found it in under 100,000 steps, so `cases` now has a walk with every rule in play.

- **The operator is part of the model.** Any true disk may be vouched for at any time. Two are vouched for at once only when a replica is given up, and `WITHOUT=GoneForGood` shows why: if it comes back, one lost disk is enough to give a term two leaders.
  No rule can close that. To the replica with the lost disk it looks like a dead suspended replica and a wiped survivor, from which a site must recover unaided.
- **Raising the floor to the end of a dropped log** was needed in no search (`WITHOUT=RaisedFloor`, 352,302 states), since a majority without the replica has a later entry. It costs nothing, and stays.
- **A condemned log is not modelled.** That rule only withholds floors, which a slow network may do too.
