# The archive frees the rows of a file that is lost

**Found by** a tester of the operator's tools (a model), by reading. Rank 1: it loses payments.

**How it showed.** In a test, a run stopped between logging a file and freeing its rows, and the file was then removed. The next run freed them all, though they were the only copy. Such a file is new, so no backup need have it yet.

**Cause.** A file was checked only as it was written. Any later call freed whatever the log said was archived.

**Fix.** A call frees only rows whose file every replica has read during that call. If an earlier call left a file that is not freed whole, this call checks and frees that one, and answers `MORE`. The leader decides this, so no entry changes its meaning.

**Tests.** `ArchiveTest.whatAnInterruptedCallArchivedIsFreedOnlyOnce…`, which failed before the fix, and `SharedArchiveTest.aFileThatWasWrittenEarlier…`.

**Cost.** One more reading of a file after an interruption. While that file is lost or damaged nothing more is archived, since rows are freed in order, and the command names it. A lost file whose rows were all freed [still stops nothing](lost-archive-file-goes-unnoticed.md).

**Turned down.** Writing the file again from its rows. That works only if none was freed, and nearly all of the window comes after the first page has been.

## Each leader checked the same blocks

The same tester saw that the watch began at the first block of the first file in each term. A round of a thousand full files takes days, so damage to later blocks could go unseen for ever.
Each leader now begins at a random file and block. `ArchiveTest.damageToALateBlockOfALateFile…` failed before. Keeping the place in the log would have needed a new kind of entry.
A new leader still does not know what the last one found, so `status` can be well until it comes upon the same damage.
