# transfers-misses-moves-sealed-between-pages

**Found by** the tester of load (a model), on real processes.

**How it showed.** `transfers` was piped to a slow reader, and lacked 1,217 of 3,999 moves that were open throughout.

**Cause.** Sealed moves came first and waiting ones last, and a move goes from the second list to the first.

**Fix.** One cursor by job covers both. Two more stages were on no list, and now are: a requested move between its Stop and its Seal, and an admitted move that awaits the sink and has no open request, as in a drain or after an election.

**Test.** `OperatingMovesTest.aMoveThatIsSealedBetweenTwoPagesIsListedOnce`, and `DrainEndsTest.noListOfItsMovesEndsWhileOneMayYetBeCounted` for the sink.

A fresh seed crashed the first draft, which took every unconfirmed Seal for the zone's own record. It may be a copy that a peer brought back.

**Cost.** Waiting moves no longer come last.

A request that has no Seal lives only in its leader's memory. After an election it is listed again once its caller repeats it.

**The tester of the fix** (a model) got all 429 open moves during a one-way cut.
