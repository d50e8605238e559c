# archive-dir-not-mounted

**Found by** the tester of the sink's leads (a model), on real processes.

**How it showed.** `archive=DIR` named a mount point. `ledger archive` ran while it was unmounted, and freed 111 payments into a file that the mount then hid.

**Cause.** Any directory passed for the archive. The replicas shared a machine, so each could read the file.

**Fix.** The archive is known by its last file, whose hashes are in the shard's log. The leader reads a block of it before and after it writes the next.

**Test.** `ArchiveTest.nothingIsFreedIntoADirectoryThatLacksTheLastFile`.

**Cost.** Two reads for each file. If the last file is lost, archiving stops until it is restored, as the manual already said.

**What remains.** The very first file of an archive that has a directory of its own. An empty mount point and a new archive are the same bytes. Only a marker that the operator makes could tell them apart, and requiring one would break every set-up that follows the manual. On separate machines the other replicas cannot read that file, so nothing is freed unless each has led a run with the storage away.

**The tester of the fix** (a model) showed the cost on real processes, as lost-archive-blocks-archiving-for-good: once the last file is lost for good, nothing can be archived again. That is open. It needs a way for the operator to accept the loss.
