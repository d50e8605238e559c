# Tests changed to make moves cheaper

| Test | Old claim | New claim |
| --- | --- | --- |
| `RaftTest.followersLearnOfACommitWithoutWaitingForAHeartbeat` | All three replicas apply an entry before any tick | `aMajorityLearnsOfACommit…`: a majority does, and the third does too once the leader has a question for it. `ReserveTest` bounds how far it lags otherwise |
| `RunsTest.aLoneMoveCostsThreeEntriesAndFourMessages` | 50 moves take exactly 200 messages | They take exactly 200 when they are 700 ms apart, and exactly 167 when they are 80 ms apart |
| `RaftSimulationTest` | | It also asks for confirmations and rings alarms at random, so its seeds take other paths. No check was removed |

A second reader (a model) checked this list against 0.3.1. The first row claims less, as the design requires, and `ReserveTest` bounds the difference. Two changes were missing:

- `RunsTest` now allows at most three entries a move, with none to spare. That is stricter.
- `World.settle` now rings the reserve's alarm once the network is quiet. So a Raft test's "before any tick" may include 10 ms for each alarm. `ReserveTest.onlyTheFirstCommitWaitsForAFollowerThatHasStalled` shows that ordinary commits need no alarm.
