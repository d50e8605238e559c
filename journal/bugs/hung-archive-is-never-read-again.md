# hung-archive-is-never-read-again

**Found by** the tester of the sink (a model), on real processes.

**How it showed.** The storage hung for 35 s and was replaced. The old calls never returned, and no listing worked again.

**Cause.** A timeout gave up the call, but not its thread, and there were four.

**Fix.** Each of the four now waits for a call on another thread, and leaves it behind at the deadline. So work goes on within 25 s of the storage's return. A write that wakes later is harmless, since a file is named by its contents.

**Test.** `SharedArchiveTest.aFileIsReadAgainThoughEarlierCallsHangForEver`.

**Cost.** Each hung call keeps a thread, up to four in 25 s. At 2,000, which takes over three hours, calls fail with the advice to restart that replica.

No tester has tried it yet.
