# A full zone's new leader offered endless room

**Found by:** the tester of moves (a model).

**How it showed:** At each election jobs were sealed to the full zone. If its worker was 2 s late they were admitted, and never paid.

**Cause:** A worker that had not reported in this term looked like one that states no room.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aFullZonesNewLeaderOffersNoRoomThatItHasNotHeardOf` and `aMoveThatMeetsANewLeaderWaitsUntilItHasHeardItsWorker`. Both failed before.
