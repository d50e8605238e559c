# late-move-to-a-joining-zone

**Found by** the tester of the later fixes to calls (a model), by reading. Rank 1, and narrow. It was shown in tests, and not on real processes.

**How it shows.** A move to a zone that its sender does not know is refused with `NOT_FOUND`. The zone joins, a late copy of the request arrives, and the job moves.

**Cause.** The [guard against late copies](../final-answers.md) passed over moves, since the log has their outcomes. This refusal is no outcome, and is not logged.

**Fix.** Moves are guarded like any other change, and only their refusals are noted. Copies that wait to hear whether the zone is known join each other.

**Tests.** `AnsweredCallsTest.soIsAMoveSinceOnlyItsOutcomesAreLogged` and `JoiningZoneTest.aCopyOfAMoveSharesItsAnswer…`. Both failed before the fix.

**Cost.** A unary or HTTP move on a connection that is older than the leader's term is asked for once more, as other changes are. Each move is hashed once.

**Turned down.** Logging the refusal would make it an outcome for ever, so the same request could not be made again once the zone had joined.
