# big-state-never-crosses-without-udp

**Found by** the tester of links (a model). Over gRPC at 4 Mbit/s, a sealed job with a state of 4 MB ran nowhere after 60 s, in which the link had carried seven partial copies.

It shares the cause, fix and tests of [big-start-never-reaches-worker](big-start-never-reaches-worker.md). The move now takes 10 s, and the link carries 4.5 MB.

**Test.** `LeaderStreamTest.aRequestThatCrossesSlowlyKeepsItsStream`.
