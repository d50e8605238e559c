# instructions-fill-the-sinks-disks

**Found by** a reviewer (a model) who looked for a drain's mistake elsewhere, and shown on real processes. Rank 2.

**How it showed.** One zone sent 720 MiB of instructions to 30 paused jobs, within every limit. Most of the sink exited, and every job stopped.

**Cause.** Each inbox had a bound, and their sum had none. Nor had the entries that wait for the off-site log.

**Fix.** `SinkRoom` sees every call. [Short of disk](../room.md), the sink refuses instructions and new ids. With half of its margin gone, payments wait too, which bounds what waits to be shipped. It always takes records, so moves end. Its answers to probes tell the zones, which refuse creates at once, and at the second level begin no move.

**Tests.** `SmallDisksTest.theSinkRefusesInstructionsBeforeItStopsPaying` and `paymentsWaitRatherThanFillTheSinksLastDisk`.

**Cost.** One zone can still use up the room for instructions, and every zone's are then refused until some are archived or the sink gets more disk. Jobs pay on.
