# consumed-instructions-stop-every-payment

**Found by** the tester of the fixes to disks (a model), on real processes. Rank 2.

**How it showed.** Paused jobs got 825 MiB of instructions, until the sink refused more. As they consumed them, its free disk fell by 400 to 800 MiB more. Another zone's job stalled, or a replica exited.

**Cause.** A step stores its instructions again in its payment, and their inbox's rows come free only at a later compaction. [The first fix](instructions-fill-the-sinks-disks.md) kept no disk for that.

**Fix.** The sink counts each waiting instruction twice.

**Test.** `SmallDisksTest.theSinkKeepsDiskForConsumingTheInstructionsThatItAccepts`.

**Cost.** The same disk takes half as many waiting instructions.

**What the fix missed.** The sum was only in memory, so a restarted leader accepted as much again. From format 8 each inbox that is not empty has a row with its size (`WaitingBytes`), which costs a write as it fills and as it empties. `aRestartedSinkStillCountsTheInstructionsThatWait` failed before. An inbox that is unchanged since the sink was finalized has no row yet.
