# lost-reply-is-called-a-refusal

**Found by** the tester of clients (a model).

**How it showed.** A resume that moved 19 jobs was reported as a refusal, "the drain has ended". An abort that ended a move heard that there was none.

**Cause.** The first reply was lost, and the client passed on what the repeat was told.

**Fix.** After an unanswered copy, a refusal of a change, or a "no" to an abort or a retry, fails with `isRefusal()` false, and commands exit with 3. Creates and moves are exempt, since their repeats recognise the first. See [An answer is final](../final-answers.md).
A move with its own id that cannot reach a zone is no longer called a refusal either, since an earlier attempt may have moved the job.

**Test.** `CustodyClientTest.aNoToTheRepeatOfAnUnansweredChangeIsNoRefusal` and `MoverTest.aRepeatThatReachesNoZoneIsNotCalledARefusal`. Both failed before the fix.

**Cost.** A true refusal that meets a change of leader takes one more try to learn.
