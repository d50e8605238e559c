# A large takeover stalled the standbys' own moves

**How it showed.** On 19 machines, 9e40831e took over a million jobs in 68.9 s. Meanwhile the standbys' other moves took 14 s at p99, and 28 s at most. No payment was doubled or lost. [The run's table](../time-tables/takeover-9e40831e.md) has every figure. It was never released.

**Cause.** Each stream had one message at a time in the leader's queue, and its next went to the end. A takeover kept dozens of long tasks in that queue, so a stream got only a few messages through each second. The rest waited in the stream, for longer and longer.

**Fix.** [Backlogs wait for spare time](../spare-time.md), and a stream's turn is a slice of time.

**Tests.** `OneAtATimeTest.smallMessagesShareASlice…`, `LoopTest.eachSliceOfABacklogWaits…` and `TakeoverTest.aStandbyWorksOnATakeoverOnlyInTheTimeThatMovesLeave`.
