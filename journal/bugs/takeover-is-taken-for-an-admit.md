# takeover-is-taken-for-an-admit

**Found by** reading (a model), as takeovers were joined to 0.4.1. No release had it.

**How it showed.** A restored receiver aborts a move, and the sender is cut off before it hears that. A standby takes the job over. The sender returns, hears the Abort, and calls the move done.

**Cause.** The sender took any later epoch at the sink for an Admit.

**Fix.** The sender reads the record that the sink took after its Seal, as for [a forgotten Return](restored-sender-calls-a-returned-move-done.md).

**Test.** `TakeoverTest.aTakeoverIsNotTakenForAnAdmit…`.
