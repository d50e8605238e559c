# A worker's restart sent waiting jobs to a zone with no worker

**Found by:** the tester of moves (a model).

**How it showed:** 20 moves waited for a zone's first worker. The sender's worker was restarted, and all 20 went.

**Cause:** A job that no zone runs may go anywhere, and that was judged by whether the sender had a worker at that instant.

**Fix:** See [room that is not known](room.md).

**Test:** `RoomTest.aMoveGoesOnWaitingForAWorkerWhileTheSendersOwnRestarts`, which failed before.
