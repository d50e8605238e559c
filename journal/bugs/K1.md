# K1

**Found by** a reader of the project's own records (a model), in [decide-then-apply.md](../decide-then-apply.md).

**How it showed.** In the simulator, a deposed leader that was given an envelope or a create proposed the state, and so would write it to its own disk, whatever rule its successor had set.

**Cause.** It judged by its own policy without knowing that it still led.

**Fix.** A state waits until a majority has confirmed the leader, as a read does. So it is judged by every rule that was confirmed before it arrived.
The other half of the record, that a new sender may send a refused state again, breaks no promise: the receiver drops it again, unlogged.

**Test.** `FinalAnswersTest.aDeposedLeaderProposesNoState`, which failed before the fix.

**Cost.** One round trip inside the receiving zone for each batch of arrivals or creates.

**Turned down.** A lease would save that, but would make residency rest on clocks.
