# step-after-one-in-doubt-pays-early

**Found by** reading, and then shown in the simulator. No release had it.

**How it showed.** A step in doubt has no due time for the next step, unless someone reports one. In two cases the next step was then paid over 80 s early, of a delay of 100 s.

1. The job started from a state that was past the step in doubt, so no replay gave its delay. The sink guessed from the job's other delays, as it does for steps of 0.2.0.
2. A replay did give the delay, which counted from the date of the step in doubt. That date came from the leader's clock alone, and this clock was behind.

**Fix.** The sink guesses nothing after a step in doubt. Every stored state has its due time beside it, and a worker gets that with the Start. The worker now sends it with its first new step, unless it has replayed the step before. The sink refuses a write that gives neither the due time nor the delay. A fetched copy keeps its due time if the sink has none.
Steps in doubt are dated by a majority of the clocks.

**Cost.** Seven bytes on the first write after a move.

| Also considered | Why not |
| --- | --- |
| A longer guess | No guess is safe, since a step can ask for any delay |
| Have zones report the due time | It would serve older workers too. But each way to start from a copy would need a report, and the sink would need a way to ask for one |

**Tests.** In `RecoveredSinkTest`, `theStepAfterOneInDoubtWaitsForTheDueTimeThatWasStoredWithItsState` and `aLeaderWhoseClockIsBehindPaysNothingEarlyAfterAStepInDoubt` failed before the fix. `itIsRefusedIfItsWriteDoesNotSayWhenItIsDue` covers the refusal.
