# big-page-never-arrives

**Found by** the tester of clients (a model). At 16 Mbit/s, `custody payments` listed none of 120,000 effects, pulled 52 MiB on 84 connections, and blamed the sink.

It shares the cause, fix and tests of [big-start-never-reaches-worker](big-start-never-reaches-worker.md). It now lists them all in 4 s, from 5 MiB.

**Test.** `LeaderStreamTest.aReplyThatCrossesSlowlyKeepsItsStream`.
