# payments-never-recover-from-a-cut

**Found by** the tester of links (a model). Five workers used half of a 2 Mbit/s link to the sink. After one cut of 40 s it stayed full, and their steps fell ever further behind.

**Cause.** `SinkWrites` sent a batch again whenever it was late, and its bound on copies was given back by the timer. So it bounded a rate and not a queue. Copies piled up behind their originals, and made each new batch late.

**Fix.** A batch goes again after a refusal, on a new stream, or once a later request has been answered before it. If none has been sent, the worker sends an empty one. On gRPC, which keeps order, a copy therefore never waits behind its original.
QUIC lets small messages overtake and loses none, so there a batch counts as late only after a minute. A write for which the stream has no room counts as refused.

Dropping timed copies altogether would have been simpler. But the worker's protocol allows a message to be lost, and drills and the simulator lose them.

**Tests.** `SinkWritesTest.nothingIsCopiedUntilALaterRequestIsAnswered` and `aCarrierThatLosesNothingGetsNoCopyOfWhatSmallMessagesOvertake` fail with the two rules taken out. In the script no step is overdue 90 s after the heal.

**Cost.** Where a last message really is lost, its copy goes a round trip later than before.

**The tester of the fix** (a model) found nothing. Over gRPC at 2 Mbit/s, payments caught up within 15 s of a cut of 30 s.
