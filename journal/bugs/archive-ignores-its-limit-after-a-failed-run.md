# The archive ignores its limit after a failed run

**Found by** the tester of the operator's tools (a model). A run with `--older-than 1s` failed, since the directory was not mounted. The next, with `90d`, freed 1,359 payments that were under a minute old.

**Cause.** A run logs where its file ends before it writes it, so that a crash leaves no spare file. The next run took that plan as leave to skip both the age and the database. Two more paths had the same fault: a file that was logged but not yet freed was freed by any later call, and the database was asked before the file was written, up to 50 s before the rows went.

**Fix.** `Archiver` holds each payment to this call's limit and to the database twice: as it gathers the file, and as it frees each page. A planned file is finished only if all of it passes. A database that has a problem counts as having nothing.

Writing a shorter file in place of the planned one was turned down, since the first may exist, and the directory would then hold payments twice.

**Tests.** `ArchiveTest.whatAnInterruptedCallBeganIsFreedOnlyIfItIsOldEnoughAndDeliveredNow`, which interrupts at every step, and `nothingIsFreedThatTheDatabaseLostWhileItsFileWasWritten`. `aCrashLeavesNoSpareFileThoughTheNextCallAsksForMoreOrLess` had required the bug, and now forbids it.

**Cost.** Payments are read once more as they are freed. Up to one file's worth waits until the youngest in a failed run's file is old enough.

**The tester of the fix** (a model) read it and found nothing, but that the changed test had stopped checking `next`. It checks it again.
