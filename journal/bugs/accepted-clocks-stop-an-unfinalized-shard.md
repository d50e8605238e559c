# Accepting the clocks stops every job of a shard that is not finalized

**Found by** a tester (a model), on real processes. A sink of 0.3.1 was upgraded and not finalized, and its clocks were then set back by two hours. It paid on time, and `status` advised `custody clocks accept`. After that command no job paid until the shard was finalized, and `status` blamed the worker.

**Cause.** Accepting moves the date and every due time with it. Format 4 never moves a due time to before where its schedule began, and its entries must apply as 0.3.1 applies them. So only the date moved.

**Fix.** A shard accepts a jump back only once it is finalized. Until then it goes on by its own count, and both `status` and the refusal name `custody finalize sink`.

**Test.** `WrongClocksTest.format4AcceptsNoJumpBackSinceThatWouldStopEveryJob`. Without the fix, the step that was due was answered `EARLY`.

**What remains.** A jump back of under an hour is followed without asking, so it still delays steps under format 4, as it did in 0.3.1. The manual says so.
