# lost-archive-blocks-archiving-for-good

**Found by** the tester of the fixes to the sink (a model). The fix of [archive-dir-not-mounted](archive-dir-not-mounted.md) caused it.

**How it showed.** The archive's storage was lost for good, with its newest file. `ledger archive` was refused from then on, so no later payment could be freed.

**Cause.** The archive is known by its last file, and a lost file looks like storage that is not mounted.

**Fix.** Only the operator can tell the two apart, so the refusal names `--accept-lost-files`. That has a new label written, by which the archive is known afterwards. It cannot be combined with `--every`.
A file could also be lost after an interrupted run had freed only part of it, which blocked 0.4.0 too. The option then writes the rest into a new file (format 6), so it frees nothing that is not archived.

**Tests.** `ArchiveTest.theOperatorCanGiveUp…` and `aFileThatIsLostBeforeItIsFreedWhole…` fail without the fix.

**Cost.** One option. Its first form had [faults of its own](accepted-loss-hides-the-next.md).

**The tester of the fix** (a model) found [lost-file-stops-other-shards-archive](lost-file-stops-other-shards-archive.md).
