# java-repeat-moves-a-refused-job

**Found by** the tester of clients (a model).

**How it showed.** A move with a request id and no epoch was aborted, or heard `ALREADY_THERE`. The job got a new epoch, and the repeat moved it.

**Cause.** Zones keep refusals by epoch, and the client looked only for a Seal with the id. So the repeat, pinned to the new epoch, was a new request.

**Fix.** `GetJob` can be asked with which epoch the zone has refused a move, or still has it open. The client asks each zone that has had the job, and sends the repeat there with that epoch. `EPOCH_NOT_HELD` is passed over, since the client's own search causes it.
Two smaller gaps went with it. A copy with a stale epoch heard `IN_ANOTHER_MOVE` if the job happened to be sealed, and now hears `EPOCH_NOT_HELD`. A repeat with an epoch that a Reassign had ended went to the wrong zone.

**Test.** `MoverTest.aRefusedRequestHearsItsRefusalThoughTheJobHasANewEpoch` and `FinalAnswersTest.aZoneTellsWithWhichEpochItHasMetAMove`. Both failed before the fix.

**Cost.** One more read in each zone that has had the job, for a move with an id and no epoch. It waits for a zone that has not heard how its own move of the job ended. Zones of 0.3.0 do not answer the question, so they must be upgraded too.

**Turned down.** Refusing an id without an epoch would break programs that follow the manual. Storing refusals under a key without the epoch would change what the log means.

**What its tester found.** [A request that names an epoch too early](java-repeat-of-a-move-asked-early.md) could still be refused and then carried out.
