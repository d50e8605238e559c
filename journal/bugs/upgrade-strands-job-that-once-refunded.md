# An upgrade strands a job that once refunded

**Found by** the tester of the operator's tools (a model). On 0.2.0 a job paid one negative amount. After the upgrade it failed with the jar that paid it ("swap its payer and payee"), and with the swapped jar ("differs from the ledger's"). 0 of 20 jobs paid.

**Cause.** The worker held every step to today's rules for effects, replayed ones included. The sink never did: it compares a repeat with the ledger.

**Fix.** `Task` holds a step that the ledger has only to the limits of size, which 0.2.0 had too, and which keep a changed jar from making a request too big. The sink's comparison does the rest. A new step with a negative amount still fails.

**Test.** `ReplayTest.anEffectThatTheLedgerHasIsReplayedThoughItWouldBeRefusedToday`.

**Cost.** None.

**The tester of the fix** (a model) noted that a job which starts before its fence may be given an old `last_step`, and would then take such a refund for a new step. The test showed that once it was given one.
The worker now holds every step only to the limits of size, and leaves the rest to the sink.
