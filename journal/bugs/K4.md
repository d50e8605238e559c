# K4

**Found by** a reader of the project's own records (a model), in [repeats.md](../repeats.md#a-refused-move).

**How it showed.** Once a zone's stored refusals filled their room, about half a million and more as its history grows, a move that could not be made got `RESOURCE_EXHAUSTED` and no outcome. On a quiet zone that lasted for ever, long after the script that filled it had stopped.

**Cause.** Each repeat must hear its first outcome for ever, so each refusal takes room for ever, and the room had a fixed size.

**We first argued that no fix was possible,** since no caller may make a zone's store grow without bound. That premise is false: the same operators can do so with real moves, or with aborted ones. What protects a disk is a bound on the rate.

**Fix.** When the room is full, the leader still logs ten refusals a second, and saves up a minute's worth. The rest get `RESOURCE_EXHAUSTED`, which now passes like any overload. Entries mean what they did.

**Test.** `RepeatsTest.butItGoesOnGivingOutcomesAtASlowPaceAndKeepsThem`, which failed before the fix. The test before it still shows that a flood is refused.

**Cost.** A script that never stops adds 864,000 rows a day, of 100 to 200 bytes, and competes with other callers for them. Refusals are still never freed, and cannot be: while a job keeps its epoch, nothing else tells which requests were refused.

**Turned down.** Freeing a refusal once its epoch has ended would be safe, but its repeat would hear `EPOCH_NOT_HELD` in place of its first outcome. The Java client would then take the request for new, which is [the bug that it had](java-repeat-moves-a-refused-job.md).
