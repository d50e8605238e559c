# slow-link-fails-audit

**Found by** the tester of links (a model). At 2 Mbit/s, `custody audit` dialled 46 times and said that the sink did not answer.

It shares the cause, fix and tests of [big-start-never-reaches-worker](big-start-never-reaches-worker.md). It now passes in 10 s, from 2.1 MB of replies.

**Test.** `LeaderStreamTest.aReplyThatCrossesSlowlyKeepsItsStream`.
