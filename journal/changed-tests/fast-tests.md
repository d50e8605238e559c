# Tests changed to end flakes, and to mend weakened ones

| Test | Old claim | New claim |
| --- | --- | --- |
| `DrillIT.movesDoNotWaitForAnIllLeaderToRecover` | Each move takes under 18 s, which is what is left of its fault. The slow leader hands over within its 30 s | Each fault lasts until its move is answered, and the slow leader stays slow until another leads. A fault that waits 120 s in vain fails the drill. This proves the order exactly, and no longer judges the speed. `IllLeaderTest` bounds that in simulated time |
| `DrillIT.aShardsFaultHoldsUpOnlyItsOwnJobs` | The relayed move takes under 11 s, and the spared one under 8 s | The cut and the dead shard last until those moves are answered. The stalled move must still take over 10 s, and can no longer overtake the kills. For these faults, the 30 s of promise 4 count from when the replica listens again, not from its launch |
| `DrillIT.aDrainMovesEveryJobThroughFaults` | Seven cases of one method | Seven methods, with the same scenarios and counts |
| `CarriersTest.aLinkThatHealsDuringATrialStaysOnUdp` | A known bug, which showed only if a trial won a race in real time | `RecoveryTest.aLinkThatHealsAsATrialBeginsHasStoppedLaggingByItsEnd` shows its cause in simulated time. It is narrower: a fix that left `Lag` alone would not turn it. Other tests of `CarriersTest` still take real detours |
| `SharedConnectionTest.aDialThatHasWaitedOutACut…` | A known bug: any events but "dial, certificate, certificate" passed | Only a new dial straight after a lost certificate passes. Earlier dials that a busy machine cut short are passed over. QUIC's timers cannot be simulated, but only their order counts, and a delay makes that surer |
| Every `@KnownBug` test | Passes on any `AssertionError` | Passes only on the failure that `failsWith` names |
| `StepRunnerTest.whenEveryThreadIsLostTheRestWait` | A new job is stalled, which its neighbour calls bug K17 | Now `…ASoundJobIsNotFailed`: it is stalled or steps. K17's test now requires "Stalled", so together they pin the same outcome |
| `LeaderStreamTest.keepsAskingForMessages` | Unchanged: 5,000 replies on one stream, with TCP blocked | `aBurstIsAnsweredWholeWhicheverCarrierItTakes` runs the burst with both carriers again, and sends again on a new stream, as owners must. **The product still takes a starved CPU for a slow link**, so one stream cannot be required there |
| `CodedLinkTest.norDoesOneAmongVeryManyQuietSenders` | Unchanged: under 2.9% late after 150 senders begin at one instant (2.1 to 2.3% are) | `veryManyQuietSendersThatBeginInTurnAreRarelyLate` adds the old 1%, for senders that begin 2.5 ms apart. Leaving out each sender's first arrival was tried, and still gave 1.1 to 2.1%. K26 does not show without the burst, so the burst stays too |
| `RunsTest.aLoneMoveCostsThreeEntriesAndFourMessages` | Under 155 entries beside those of probes | At most 150. It makes 146 and 148 |
| The outside check's `ENDED_EPOCH_PAYS_NOTHING` | Unchanged: it misses a payment between an answer and the read that follows | `NO_PAYMENT_DATED_AFTER_THE_END` is the old check by dates. It runs wherever no clock is skewed, as in CI |
| The outside check's scene `secretException` | Once the job has been seen failed, each auditor's next two answers are judged | It judges two answers that both show the job failed. A zone tries a failed job on another worker, and one run read it in that moment |
| Process tests | Every command is a new process | A class launches each command once for each set of options. Repeats of commands that only call sites run in the test's JVM. What such a repeat logs is not part of its result |

`JobTableTest`'s floor stays at 45 rows. The table keeps 46, since a job's object grew from 136 to 144 bytes, so only a smaller object can bring back 50.

A second reader (a model) checked this list against the diff from 0.3.1, by reading. Each row describes its change truly, and no weakened test is missing.
The two rows of `DrillIT` and the row of `CarriersTest` give up something, as they say. No process test now notices a move that takes a minute to get round a fault.

Another second reader (a model) compared `lab/planted/check` with that of 0.3.1. It is stricter: the expected text must now be in a failed test's output, and not anywhere in the log. A patch that has no effect, or does not compile, fails the check. No planted bug of 0.3.1 was removed, or given another test or expectation.
