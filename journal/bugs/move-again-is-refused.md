# move-again-is-refused

**Found by** the second tester of clients (a model).

**How it showed.** An operator with only their own zone's certificate ran `move --file` again, and every job that had moved was "refused".

**Cause.** The client sent the move to the job's new zone to hear `ALREADY_THERE`, and only that zone's operators may. `job retire` of a job that another zone had retired did the same.

**Fix.** After such a denial the client reads where the job is, and says so itself if there is nothing to do. A request with its own id is still denied, since no zone would remember that answer for its repeats.

**Test.** `MoverTest.anotherZonesOperatorHearsThatThereIsNothingLeftToDo`, which failed before the fix.

**Cost.** None.
