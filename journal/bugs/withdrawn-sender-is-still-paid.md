# withdrawn-sender-is-still-paid

**Found by** the tester of clients (a model), on real processes. Rank 2.

**How it showed.** A sender's instruction waited in a zone that was cut off from the sink. The sender was withdrawn, and the instruction was paid at the heal.

**Cause.** The grant was checked only as the call arrived.

**Fix.** `SendHandler` checks it again each time that it packs an instruction. One that has never left is denied. One that may have reached the sink is not sent again, and its caller hears that it is in doubt, never that it was refused.

**Tests.** `SendersTest.anInstructionThatWaitsInTheZoneEndsWithItsSendersWithdrawal` and `oneThatMayHaveReachedTheSinkIsNotCalledDenied`.

**Cost.** A second match of the grants for each call of a sender.
