# unfinalized-shard-clocks-back

**Found by** the project's own records. The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** The clocks of a shard of format 4 were set back by 30 minutes. No job paid, and `status` blamed the worker.

**Cause.** The date followed any jump within an hour, but format 4 cannot move due times back with it.

**Fix.** In format 4 the date follows only a jump that moves no step. The shard pays on by its count, and `status` names the clocks.

**Test.** `WrongClocksTest.format4TakesNoJumpBackSinceThatWouldStopEveryJob`.

**Cost.** After even a small jump back, such a shard fails `status` until the clocks return or it is finalized.

**The tester of the fix.** No tester has tried it yet.
