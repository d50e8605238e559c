# big-start-never-reaches-worker

**Found by** the tester of payments (a model). At 20 Mbit/s, a worker that was given a 4 MiB state reconnected 61 times in a minute, and none of 21 jobs paid.

**Cause.** Only a whole message counted as hearing the leader, and over gRPC the echoes of heartbeats wait behind a big one. After a second the caller dialled the same leader, dropped the old stream with its half-read message, and asked again.
What it sent was allowed for at a guess of 1 MB/s, and the patience that it had learned was reset by each switch. This one mistake is behind four scripts.

**Fix.** A stream lives while its oldest message makes progress.

- Each part of a message that arrives counts as hearing (`Attempt.Progress`).
- While a caller's messages keep arriving and the leader has said nothing for 200 ms, it sends a heartbeat (`Receipts`). We chose that over counting TCP's acknowledgements, which a proxy gives for bytes that it has only buffered.
- A stream that is replaced by one to the same leader and term keeps its patience, lengthened by the silence.
- A suspect stream is sent a heartbeat before anybody is dialled.

A handler that fails over a message now gets a new stream too, since nothing else would ask again for the rest of that message. The reviewer (a model) had named that as a lead.

**Tests.** `LeaderStreamTest.aReplyThatCrossesSlowlyKeepsItsStream`, `aRequestThatCrossesSlowlyKeepsItsStream` and `aHandlerThatFailsGetsANewStreamAndSoAsksAgain` failed before the fix. In the script the worker now connects once, and takes 4 MiB.

**Cost.** Up to five empty messages a second during an upload. After a cut that ends at the same leader, a caller waits up to 4 s longer before it dials, which wears off in 40 s. A standby still announces a new leader at once.
Progress shows in steps of 16 KiB, so under about 130 kbit/s a stream is replaced until its patience has grown. A leader of 0.3.0 sends no such heartbeats, so a slow upload to it has only that patience, 5 s at most.

**The tester of the fix** (a model) found nothing. At 1 Mbit/s with a queue of 2.4 s and no UDP, a move of 2 MiB took 18 s. In our own run at 340 ms and 3% loss with no UDP, one of 4 MB took 24 s.
