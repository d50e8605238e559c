# a-dead-peer-is-not-missed-after-a-reply

**Found by** CI, where `SharedConnectionTest.aReplicaThatRestartedUnseenIsDialledAgain` failed once. Of 160 runs in one JVM, 8 failed in the same way.

**How it showed.** A replica restarted, and its last packet was lost. A stream over QUIC usually came back in 11 s, but sometimes took up to 35 s.

**Cause.** The link takes a small message for a reply if it leaves within 100 ms of one from the peer. It expects no report of a reply, since the peer would ask for a lost one. A dead peer never asks. So the connection did not count as silent until its upkeep sent a probe, 5 to 25 s later.

A stream with heartbeats was not affected. Nor was one with a connection to a follower, since it prods the leader when it asks the followers.

**Fix.** A stream whose answer is overdue has its connection send a probe, unless that has just sent something. A report for every reply would also work, but would add a packet to each exchange on a healthy link.

**Test.** `SharedConnectionTest.aReplicaThatDiesBetweenItsMessageAndOurReplyIsMissed` failed in three runs of three before the fix.
