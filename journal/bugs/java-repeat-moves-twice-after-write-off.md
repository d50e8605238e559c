# java-repeat-moves-twice-after-write-off

**Found by** the tester of clients (a model).

**How it showed.** A request with an id and no epoch moved its job a second time, after the zone that had sealed it was written off.

**Cause.** The search for the first attempt took a written-off zone to have no records.

**Fix.** The search goes on through every other zone. If it finds nothing, or only a Seal of the lost zone, the client says that it cannot learn the outcome, and moves nothing. The same holds for a request whose epoch the lost zone held.

**Test.** `MoverTest.aRequestWhoseFirstOutcomeIsLostWithAZoneMovesNothing`, which failed before the fix.

**Cost.** A job that has been in a written-off zone can be moved with a request id only if its epoch is given too. `custody move` is not affected.

**Turned down.** The receiver's copy of a Seal could show `DONE`, but nothing can show what the lost zone refused, so a new id would still be in doubt.
