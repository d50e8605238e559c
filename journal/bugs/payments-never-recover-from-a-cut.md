# payments-never-recover-from-a-cut

**Found by** the tester of links (a model). Five workers used half of a 2 Mbit/s link to the sink. After one cut of 40 s it stayed full, and their steps fell ever further behind.

**Cause.** `SinkWrites` sent a batch again whenever it was late, and its bound on copies was given back by the timer. So it bounded a rate and not a queue. Copies piled up behind their originals, and made each new batch late.

**Fix.** A batch goes again after a refusal, on a new stream, or once a later request has been answered before it. If none has been sent, the worker sends an empty one. On gRPC, which keeps order, a copy therefore never waits behind its original.
QUIC lets small messages overtake and loses none, so there a batch counts as late only after a minute. A write for which the stream has no room counts as refused.

Dropping timed copies altogether would have been simpler. But the worker's protocol allows a message to be lost, and drills and the simulator lose them.

**Tests.** `SinkWritesTest.nothingIsCopiedUntilALaterRequestIsAnswered` and `aCarrierThatLosesNothingGetsNoCopyOfWhatSmallMessagesOvertake` fail with the two rules taken out. In the script no step is overdue 90 s after the heal.

**Cost.** Where a last message really is lost, its copy goes a round trip later than before.

**The tester of the fix** (a model) found nothing. Over gRPC at 2 Mbit/s, payments caught up within 15 s of a cut of 30 s.

## Again with the pace of 0.5.0

The script failed once more: 90 s after the heal the latest step was 95 s overdue, and the link dropped 60% of what it was offered.

**Cause.** The writes of the cut were late, and so waited for the pace, which now yields to a queue. New writes are small and skip the pace. Beside a backlog they also got extra parity, which tripled them and filled the link. So the backlog never ended.

**Fix.** Small messages get no extra parity on a link whose pace has lately been under 5 Mbit/s. And while a worker's batch has been unanswered for 3 s, later writes gather for 500 ms.

| Tried | The script, in single runs on a busy machine |
| --- | --- |
| 0.4.1 | Caught up in 45 to 60 s |
| No extra parity, alone | 75 to 90 s |
| Gathering, alone | Still 29 s overdue after 60 s, and gaining |
| **Both** | 30 to 45 s, in two runs |
| Gathering for 1 s, alone | Failed twice. Such batches are big enough to be paced, and other workers' small ones starved them |
| Pacing small messages during an overflow, alone | Failed. Losses fell, but the workers that caught up first starved the rest |

**Tests.** `RecoveryTest.theParityOfSmallMessages…`, whose backlogs take 26 s with the fix and 51 s without, and `SinkWritesTest.writesGather…`.
