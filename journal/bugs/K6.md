# K6: a restored zone's answers

**Found by** the simulator, and listed from this journal by a reviewer (a model). It has two parts.

## "Done" for a branch that the sink refuses: fixed

**How it showed.** In the simulator, a zone was restored to a backup in which a job's Create was still unconfirmed. It sealed the job a second time. The sink's answer about the Create said that epoch 1 had ended, as it had by the forgotten Seal.
With the receiver's Admit, that made "done". Nothing was paid on that branch.

**Cause.** Any answer that showed the epoch ended counted as its fence.

**Fix.** An epoch is fenced only once the sink has taken this very Seal, or a record after it. The client hears `DISPUTED`.
Looking for the same mistake showed a worse one: such a zone said that it had retired a job that went on paying elsewhere. The first fix checked in each place that read the sink's answer, and [missed two](restored-zones-drain-says-moved.md). The answer is now cut down once, before it is logged.

**Test.** `ContainmentTest.nobodyHearsDoneOfASecondBranch`, which heard `DONE` before the fix, and `norThatAJobIsRetiredWhichPaysElsewhere`, which heard "retired".

A second reader (a model) found one more way, in the simulator. Once the true branch had come to the restored zone and ended that epoch there, a repeat of the disputed move heard `DONE`.
The job's row now keeps the leaves of its refused Seals, as part of the zones' format 4 (`norByRepeatingItOnceTheTrueBranchHasComeThere`, which failed before that).

**Cost.** "Done" can no longer come from an answer about an older record, so it may wait for one more answer from the sink.

## Sealing a move that it had refused: no fix is possible

A zone that is restored to before a refusal, and is then sent the same request again, is in exactly the state of a zone that sees the request for the first time. Only another site could tell the two apart.
But a zone refuses moves, with `GAVE_UP`, just when it can reach nobody, and must answer then. So no other site can be made to know.
It takes a restore of the whole zone, which the runbook forbids, and a client that repeats a request after its final answer. The job moves once (`ContainmentTest.aRestoredZoneThatForgotARefusalMovesTheJobOnlyOnce`).
