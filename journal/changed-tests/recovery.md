# Tests that changed with rule S9

| Test | Old claim | New claim |
| --- | --- | --- |
| `RecoveredSinkTest.anInstructionThatALostStepActedOnIsNotActedOnAgain`, now `…IsConsumedByOneStepOfTheLedger` | The lost step is in doubt, and has consumed the instruction | The job has no step in doubt. Its second step has consumed the instruction, and no third follows until the next one |
| The simulator's `Books` | A live job that has lost a step is checked only for the order of its steps | It loses at most its last step, and no acknowledged instruction. The books undo that step, and check every later one in full |
| The simulator's check of queries | The answer covers every step that was paid before the call | The same, but for steps that a recovery has lost. No seed had both queries and a recovery before |

A second reader (a model) checked the three rows on S9 against the diff. Each is true, and none is missing. `Books` is now stricter, since it used to stop judging such a job.
