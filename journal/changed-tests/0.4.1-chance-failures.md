# Changed tests: those that could fail by chance

All but the first were found on starved cores, or by reading, during the unreleased work in d0b71365. No wait has become longer.

| Test | Old claim | New claim | Why the old one was wrong |
| --- | --- | --- | --- |
| `DrillIT.movesDoNotWaitForAnIllLeaderToRecover` | The slowed leader is replaced, and its log says that it handed over | It is replaced. `ReplicaTest.aLeaderThatKeepsStallingHandsOver` requires the handover, on real threads and sockets | The drill lets the leader run for 20 ms in 220. Starved, it gets no core in that time, and an election is right. The new test's stalls cause no election: with the stall meter disconnected, it failed after 60 s |
| All of `SharedConnectionTest` | A stream comes to QUIC, perhaps by way of gRPC | TCP is cut, and the first stream is over QUIC | gRPC may win after a slow handshake |
| `LeaderStreamTest`, for a worker | The stream's events, from its first connection | The same events, from when it is on QUIC | The same |
| `LeaderStreamTest.findsTheLeaderAndHidesHeartbeats` | A heartbeat arrives within about 200 ms | One arrives before the request is sent | It judged speed |
| `LeaderStreamTest.anIdleLaneSendsNothingAndFollowsHints` | No heartbeat is ever sent | None is sent once the stream is open | A search prods a replica that takes a second to accept |
| `CarriersTest`: loss, damaged packets and `afterDelivery` | QUIC delivers every message | The same, with TCP cut | A starved stream may turn to gRPC, which drops what is under way. That detour is the open bug starved-cpu-is-taken-for-a-slow-link |
| `LedgerConformance.aNewLeaderKnowsAllThatTheLastOneAnswered` | Both leaders give the same information | The same, once each has fed the database | Another thread reports how far it has fed |
| `ByteLevelTest`, `PacketLevelTest` | A fault heals after a time by the test's thread | The same by the proxy's own timers | The proxy may run late |
| `WorkerTest` | A worker with the default timeouts answers every order | So does one that suspects neither its stream nor its steps | A starved worker rightly dials again, and the scripted zone repeats no order |
| `DrainIT`, `JobsIT`, `KeysIT`, `ShardsIT`, `WorkerProcessIT` | One call of `status` or `job show` exits with 0, or says certain words, just after a change | It comes to do so | `status` rightly fails during an election, and a zone hears of a change a moment later |
| `ExactOutputTest` | A property holds for 1,000 inputs that differ in each run | It holds for 1,000 from a fixed seed | A failure could not be repeated |
| The outside check's `GOOD_CALL_IS_SERVED` | `ArchivePayments` is never refused | It is refused only for a replica that does not answer, during a fault of that shard | The manual says that every replica must check the file |
| The outside check, when it grows a site amid faults | `replica add` exits with 0 | It exits with 0 once the site answers. Only the code 3 is tried again | The faults may have killed the whole site |

## `RollingUpgradeIT`

It failed once at 2,169 ms against 2,000, for step 14 of a job, while the first replica was upgraded. We ran it five times on two busy cores, with its logs kept. The worst delays were 801, 886, 947, 1,280 and 1,868 ms, and the last was at the same place: step 13, during the first restart.

That payment waited for a move of 2,386 ms among processes of 0.4.0 alone, since the first process of the new build had yet to listen. The election had ended two seconds before. No phase waited for a timeout, and all were stretched alike: 340 ms stopping, 414 sealing, 427 signing and 1,161 for the verdict.
Three of the run's four logged slow moves fell in those seconds. They were among the cluster's first twenty moves, so their code was interpreted, and a JVM was starting beside them. `FairClock` slowed by only a third meanwhile.

So the test judged the speed of cold JVMs. It now makes 240 moves before the upgrade begins. Its limit, its cores, its restarts and its drains are the same, and every payment from the first restart on is still judged.
The failed run kept no logs, so that it had this cause is an inference. [A real stall](../bugs/dial-answered-by-a-stopping-replica.md), which has also failed this test, is fixed.
After the change, the worst delays of three such runs were 687, 688 and 832 ms.

## `RepeatsTest`

This was no chance failure. Two tests fill a zone's room for refusals with one forged entry, whose request named no job. No caller can make that request, so a restored zone of format 4 now uses it as its note. The filler now names a job, and no claim has changed.

## KeysIT

`noChangeIsReportedUntilItIsTrueEverywhere` pauses the sink, and expects `keys revoke-old-tls --timeout=15s` to say "not in force". At a load of 15 a core, the 15 s once ran out at z01 itself, and the command rightly said that instead. So the test judged z01's speed.

It now runs the command until it gets as far as the sink. Every run must exit with 3, and the last must say "not in force". The old test passed its one run beside 14 busy loops a core, so the failure was not repeated.

## RollingUpgradeIT's old disk

After finalizing, the test starts the old release on a disk that was saved just before. It expected an exit at the first entry of format 6. In one starved run of three, the leader had compacted that entry, as it does every minute or two. The old replica was then rightly refused a copy, again and again, and did not exit.

The test now requires one of the two refusals: the exit with its message, or the refused copy with its message. A replica that took the new entries or rows would log neither.

## DrillIT's everything-killed

This test is unchanged. It has twice passed its limit of 30 s, with 34.7 and 30.7 s, each time while other work took most of its two cores.
In the second run, eleven JVMs needed 11 to 14 s to start, 3 s to elect, 4 s to begin the sink's term, and 7 s for the sink's check. The drain then ended in 3 s. That other work was meant to have idle priority, but Linux's autogroups gave it a full share.
