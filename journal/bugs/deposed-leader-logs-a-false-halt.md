# A deposed leader logs a false halt

**Found by** a reader of [an earlier fix](halted-sinks-upgrade-asks-to-empty.md) (a model), which had accepted it. Rank 3. It was never released.

**How it showed.** In the simulator, a deposed leader that was shown its successor's mark proposed to judge it. That entry can never commit. But a replica that hears of a halt takes any such entry in its own log for the same halt. So, by reading, if that disk was put back as true data beside a halted replica, it condemned itself, and the cure was left one true copy short.

**Cause.** A leader that lacks a mark of its own shard has lost it only if it still leads.

**Fix.** It confirms that with a majority before it logs the mark. Meanwhile it serves no zone or worker, so the round trip lets no later request pay.

**Test.** `RestoredSinkTest.aDeposedLeaderThatIsShownItsSuccessorsMarkLogsNoHalt`, which failed before.

**Cost.** A halt is logged one round trip later. A deposed leader of 0.3.0 may still have left such an entry.
