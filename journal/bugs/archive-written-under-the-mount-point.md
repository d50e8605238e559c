# The archive is written under the off-site log's mount point

**Found by** the tester of the sink (a model), who ran `ledger archive` while the storage was unmounted. It wrote a file into the empty mount point, and freed 1,069 payments. Once the storage was back, their only copy was hidden and the ledger could not be listed.

**Cause.** The archive checked that its directory exists, and a mount point does. The other guard is that every replica must read the file. That passes if they share a machine.
On separate machines it should pass once each has led a run, since they all write the same file, and leaders take turns while the storage is away. That was not tried.

**Fix.** `ledger init-offsite` makes each shard's folder, so an archive in the log's directory requires that folder and never makes it.

**Test.** `SharedArchiveTest.nothingIsWrittenUnderTheMountPointOfTheOffsiteLog`, which failed before.

For an archive in a directory of its own, see [archive-dir-not-mounted](archive-dir-not-mounted.md).
