# drain-jobs-lists-other-moves

**Found by** the tester of moves (a model).

**How it showed.** A named move had a drain's id as its request id, and `drain jobs --back` listed it among the drain's jobs.

**Cause.** The listing searched the zone's history for Seals with that id.

**Fix.** It reads the Seals that the log counted for the drain, as `WatchDrain` does. Release 0.2.0 noted none, so a drain that it began is still searched for.
The search demands the drain's operator, reason, labels and destinations, a job that its `unless` rule does not spare, and one that was in the zone when it began. So a job that came later, or was sent back, is no longer listed.

**What cannot be fixed.** A move by name is still listed for a drain of 0.2.0 if the drain could have made that very move, and it has the drain's id, operator and reason. No rule can be exact, as two histories show.
A paced drain is to move `a` and `b`. In one history it moves `a`, and a move by name takes `b` a moment later. In the other the move by name takes `a`, and the drain `b`, at the same two moments. In 0.2.0's `Sender`:

- the Seals are the same, since the command's `drain` field went into no record;
- that field went only into the transfer's row, which `close` deletes as the verdict comes;
- the `Episode` that is kept has only the records' places and the outcome;
- `Drains.countMoved` adds 1 to the drain's row in both, and keeps no job's name.

So every stored row is the same, and the right answers differ. Only the log had the field, and a zone keeps that for minutes.

So each job that the search finds is marked `uncertain` in the reply, and `drain jobs` says that the list may be too long. It still exits with 0, since no job of the drain is missing.

**Turned down.** Dates could exclude moves made after the drain's end, but they come from different leaders' clocks. So could the names of jobs that it left, but 0.2.0 could name a job whose count was already on its way into the log. Either could drop a job that the drain did move, and so leave it out of the file that undoes the drain.

**Test.** `DrainAnswersTest.aMoveWithTheDrainsIdIsNotAmongItsJobs` and the two after it, each of which failed before its fix. `aSearchCannotTellAMoveThatTheDrainWasAboutToMakeAndSaysSo` requires the mark. `Format1Test` shows that the search misses no Seal of the evictions in 0.2.0's logs. Those logs have no Seal of an ordinary drain, whose fields we took from 0.2.0's code.

**Cost.** The listing no longer reads all later history. A search reads a row or two more for each job.
