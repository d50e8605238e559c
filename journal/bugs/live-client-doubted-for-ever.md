# live-client-doubted-for-ever

**Half open. Found by** the tester of the later fixes to calls (a model). Rank 2. It was never released.

**How it showed.** With no fault, one client reopened a zone, and a long-lived Java client later made the same call. Through `exchange` it was refused for as long as its connection lasted. Through `reopen()`, followed at once by `closeToArrivals()`, both succeeded and the zone ended open.

**Cause.** The [fix of a late copy from another client](late-copy-outlives-its-client.md) turns that one call away, until it comes again with the same id. `exchange` returned the refusal, and its caller's repeat had a new id. And the calls behind a doubted one are served meanwhile.

**Fix of the first.** The session repeats that refusal even for `exchange`. `CustodyClientTest.anExchangeThatIsTakenForALateCopyGoesAgainWithItsId` failed without it. It costs nothing.

**The second is open.** `PlainGrpcIT.aCallDoesNotOvertakeAnEarlierOneThatWasDoubted` shows it, and is marked as a known bug. A caller that waits for each answer is safe.
The tester suggests ending the whole stream, as for unnumbered sessions, so that the client sends everything again in order. That has not been tried. The fix that caused this stays, since the bug that it cured changes a zone after its caller has gone.
