# java-move-outlives-its-patience

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** A move waited for a zone with no worker, and its sender changed leader. The call timed out, and the job moved afterwards.

**Cause.** The client sent the whole patience to each leader.

**Fix.** Each copy has only the patience that is left, also when the job is found at a new epoch. Leaders leave the patience out when they tell copies of one call by their content.

**Test.** `MoverTest.aNewLeaderIsTold…` and `AnsweredCallsTest.aMoveWithLessPatience…` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.
