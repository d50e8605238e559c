# Unit tests that could fail by chance

"Seen" means that the old test failed in a run on crowded cores, or with its JVM paused for 0.2 to 2 s at a time. The others were found by reading.

| Test | Seen | Old claim | New claim |
| --- | --- | --- | --- |
| `SharedConnectionTest.aReplicaThatRestartedUnseenIsDialledAgain` | Yes | After one message, the stream returns to QUIC | The same after two messages, since the link expects no report of a reply. One message is [a bug](../bugs/a-dead-peer-is-not-missed-after-a-reply.md), and has a new test |
| All of `SharedConnectionTest` | | A stream comes to QUIC, perhaps by way of gRPC | TCP is cut, and the first stream is over QUIC |
| `LeaderStreamTest`, for a worker | | The stream's events, from its first connection | The same events, from when it is on QUIC. A handshake of over 2 s lets gRPC win at first |
| `LeaderStreamTest.findsTheLeaderAndHidesHeartbeats` | | A heartbeat arrives within about 200 ms | One arrives before the request is sent |
| `LeaderStreamTest.anIdleLaneSendsNothingAndFollowsHints` | | No heartbeat is ever sent | None is sent once the stream is open. A search prods a replica that takes a second to accept |
| `CarriersTest`: loss, damaged packets, and `afterDelivery` | Yes | QUIC delivers every message | The same, with TCP cut. On a starved machine the stream may rightly turn to gRPC, and drop what is under way |
| `LedgerConformance.aNewLeaderKnowsAllThatTheLastOneAnswered` | Yes | Both leaders give the same information | The same, once each has fed the database |
| Each wait for an event in the transport's tests | Yes | It comes within 30 s | It comes within 90 s, which is still before QUIC's idle timeout. Some events take 13 s at best, and a failed dial or trial of gRPC adds 10 to 40 s |
| `CarriersTest.itReturnsToThatTrickleIfTcpThenFails` | | The stream is back within 30 s, so the detour did not just run out | It dials within 25 s, and comes back |
| `MoverTest` and `CustodyClientTest`, where they ask the sink | | The client uses the sink's answer | The same, once it is connected. It gives the sink 3 s, which had to cover the JVM's first handshake |
| `StepRunnerTest` | On one core | Each test ends within 60 s | Within 300 s. The test of the spare runner is skipped on one core, where a worker has none |
| `ByteLevelTest.aConnectionThatLostBytesStaysStalledUntilItsNextRetransmission` | Yes | A cut that heals after 2.2 s delays a byte by 3 s | So does one that heals after the third retransmission, by the gate's own timers |
| `PacketLevelTest.faultsAndSettingsDropPacketsForGood` | | A packet is lost though its fault heals 300 ms after it was sent | 300 ms after the gate has read it |
| `WorkerTest` | Yes | A worker with the default timeouts answers every order | So does one that suspects neither its stream nor its steps. On a starved machine it replaced its stream, and the scripted zone repeats no orders |
| The properties in `RowFileTest` and `ExactOutputTest` | | They hold for 1,000 inputs that differ in each run | They hold for 1,000 inputs from a fixed seed, like all other properties |

## The runs

There were 1,130 runs of a class, each in a new JVM on one or two crowded cores. In 488 of them the JVM was also paused. Each of 49 classes that use sockets, threads or time ran at least 20 times, before and after these changes together.

Twenty runs failed, and the table covers twelve of them. The other eight had only a few percent of a core, and led to no change:

- `CopyTest` did not finish within 15 minutes, six times. None of its tests had failed by then.
- `ReignTest` waited over 60 s, once.
- Two tests of `MoverTest` failed in one run. One ran out of its client's 30 s. The other, `aJobThatStaysOnItsWayLeavesThatOperatorWithNoAnswer`, gives a call only 2 s.

By reading, three more tests need the machine not to stall. Two of `MessageLevelTest` give the relay 1 s to drop a message. One of `CustodyClientTest` gives a call 4 s to be sent again.

A second reader (a model) checked every row against b3720304, 0d352acc and 18f13767, by reading. Each is true. `HearingTest` also changed, but only in how it waits for QUIC.
One thing is now tested less: `WorkerTest` no longer runs a worker with its default timeouts. The transport's wait [is 30 s again](0.5.0-second-reading.md).
