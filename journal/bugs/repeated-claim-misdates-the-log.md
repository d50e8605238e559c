# A repeated claim misdated the log

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a second claim, as with corrected addresses, the command gave the first claim's time as the log's end. So a stale copy of the log looked fresh.

**Cause.** `LogClaim.lastEntryMs` took the earlier claim for an entry of the shard's.

**Fix.** It carries on the end that the earlier claim noted. It costs nothing.

**Test.** `ShipperTest.aSecondClaimSaysWhereTheLogEndedBeforeTheFirst`.
