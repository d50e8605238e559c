# A new leader's drain sent jobs where they could not run

**Found by:** the tester of moves (a model).

**How it showed:** After a restart of the leader, 18 to 32 of 3,000 jobs went to a distant zone with no worker for their kind, and the drain exited with 0.

**Cause:** A zone counted as heard once its stream was open, and as having endless room for every kind until its first pong.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aNewLeaderSendsNothingToAZoneThatHasYetToSayWhatItRuns`, which saw 15 jobs go before.

**What failed:** The test passed on the old code until it told the new leader that its streams had opened, as a real replica does.
