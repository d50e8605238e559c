# Joining replication, the transport and the simulator

"Main" is 0.4.1 (2a10812d), and "the branch" is d0b71365.

## A state of 4 to 16 KiB stopped its zone (S1)

The branch leaves a large state in the log's file, and finds it by counting back from the entry's end. Main added a field that protobuf writes after the command. Git saw no conflict.
Small records and large ones had a writer each, and only the large one put the command last. Raising the threshold would have hidden it. Both now share `Segment.writeHead`.
`LargeValuesTest.aValueOfAnySizeIsReadBack` failed for 4,096, 8,000 and 16,000 bytes before that.

## One problem, two fixes

| Problem | Main | The branch | Kept, and why |
| --- | --- | --- | --- |
| A link heals while gRPC wins its trial | The link starts afresh, and must lag again | The stream waits 16 rounds | Main's, which also covers a link that was only short of CPU. The new `Pace` got `forget`, and ignores reports of what was sent before it |
| Quiet senders learn parity from an overflow | Leave the worst second out of the length of bursts | Learn nothing from samples that met a queue | The branch's. **We first kept both,** and a quiet link with bursts of six then had too little parity: p99.75 was 200 ms, against a bound of 195. The branch's alone passes the tests of both, and two that were marked as known bugs |
| A restored majority reuses terms | It skips a random number | It skips 10,000 | Main's |
| The log's base is forgotten at a restart | The same | The same | Main's |

## A shared stall moved the lead

`IllLeaderTest.replicasThatAreAllSlowKeepTheirLeader` failed once the lines were joined. It was no accident of the dice: in 40 seeds main had one needless handover, and the join six. All came four to seven ticks after the stall began.

The leader compared its present stall with a follower's last report. The branch's reserve follower reports half as often, so its report was more often from before the stall.

| Rule | Needless handovers | A leader that alone is stalled |
| --- | --- | --- |
| As joined | 6 in 40 | Replaced within six ticks |
| Go only by what the leader had lost when the report came | 0 in 400 | Too late for its test |
| Be slow now, and compare the two figures of that moment, if the leader's was half of "slow" by then | 1 in 400 | Within six ticks |

We chose the third. The one that is left, seed 23, is the one that main has too. `aStallThatReachesAllAtOnceMovesNoLeader` runs seeds 1 to 20, of which three failed before.

## The simulator

It keeps every fault of both lines. Where their checks differed, the stricter one stays:

- The branch excused a step that was a second early whenever two clocks had lately been ahead, and up to an hour after a reboot with fast clocks. Both excuses are gone.
- The branch let a restored zone write a Reassign, a Return or a Retire if the sink had been restored too. Only an Abort is allowed, as on main.
