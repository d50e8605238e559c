# Arrivals took a restarted worker's room

**Found by:** the tester of moves (a model).

**How it showed:** A full zone's worker was killed and started again. Another zone's eviction filled the new one, and 386 of the zone's own jobs stopped.

**Cause:** The successor's whole room was offered while the dead worker's jobs were still counted on the dead worker.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aRestartedWorkersRoomIsForTheJobsThatItHad`, which saw 18 Seals before.
