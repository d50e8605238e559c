# sender-keeps-a-copy-against-its-stay-rule

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** A new `stay` rule forbade a job, and its operator moved it by name. The sender kept the state as a copy for as long as the receiver had made none.

**Cause.** `Sender.depart` asked only whether an eviction had moved the job. It runs on every replica, which may not evaluate a rule (R15).

**Fix.** The leader's review of a kept copy, which comes within 10 s of the move, erases it if the `stay` rule forbids the job. That also covers a rule that is set after the move.

**Test.** `StandbyCopiesTest.norDoesAMoveByName…`, which failed before the fix.

**Cost.** Like an evicted job, such a job has no state outside its receiver until that has copied it.
