# a-dead-peer-is-not-missed-after-a-reply

**Found by** CI, where `SharedConnectionTest.aReplicaThatRestartedUnseenIsDialledAgain` failed once, and cost a whole submission. Of 160 runs of that build in one JVM, 8 failed in the same way.

**How it showed.** A replica restarted, and its last packet was lost. A stream over QUIC usually came back in 11 s, but sometimes took up to 35 s.

**Cause.** The link takes a small message for a reply if it leaves within 100 ms of one from the peer. It expects no report of a reply, since the peer would ask for a lost one. A dead peer never asks. So the connection did not count as silent until its upkeep sent a probe, 5 to 25 s later.

**Fix.** Each second, the end that dialled looks for a reply that is unconfirmed, and probes if it has sent nothing for 2 s. The test that failed keeps its one message and its timing.

**Test.** `SharedConnectionTest.aReplicaThatDiesBetweenItsMessageAndOurReplyIsMissed`, which failed without the fix.

**Cost.** Two small packets after an exchange that is followed by 2 s of quiet, and one wake-up a second for each process.

| Turned down | Why |
| --- | --- |
| The stream probes when its answer is overdue, as in d0b71365 | It misses a stream that waits long for answers, so the test that had failed had to send a second message |
| A timer for each reply | Every exchange on a healthy link would set a timer, which `CodedLinkTest` forbids |

**Left.** A stream that runs over a connection which the far end dialled has no such check. By reading, it is between two replicas, and finds a dead leader by asking the followers.

**Its tester.** The tester of the record (a model) made one run with lost handshakes, dark connections and restarts. It found no bug here, but its bound was 30 s.
