# archive-dir-not-mounted

**Found by** the tester of the sink's leads (a model), on real processes.

**How it showed.** `archive=DIR` named a mount point. `ledger archive` ran while it was unmounted, and freed 111 payments into a file that the mount then hid.

**Cause.** Any directory passed for the archive. The replicas shared a machine, so each could read the file.

**Fix.** The archive has an identity (`ArchiveIdentity`), which the leader reads before and after it writes a file. It is the last file, whose hashes are in the shard's log. Before the first file it is a label: the shard writes one with a random name when it first serves with the setting, and logs it. `status` fails while the label cannot be read.

**Tests.** `ArchiveTest.nothingIsFreedIntoADirectoryThatLacksTheLastFile` and `norIsTheFirstFile…` fail without their halves.

**Cost.** Two reads for each file. Logging the label needs format 6. A lost file or label stops archiving until [the operator accepts the loss](lost-archive-blocks-archiving-for-good.md).

**The rest of its kind.** On separate machines, a leader whose storage was not mounted logged a label that only it could see. And "every replica has read the file" did not prove a shared directory: each leader in turn writes the same file, so with `--accept-lost-files` the third freed 70 payments into three mount points, on real processes.
A label now counts only once every replica has read it, and no first file is written without one. No two leaders write the same label, so that is a proof. `nothingIsFreedIntoDirectoriesThatEachReplicaHasToItself` and `norDoesALabelCount…` fail without this. It costs a write each second for as long as some replica cannot read the label.

**Before finalizing.** Such a shard had no label, and so no proof on separate machines either. Its leader now writes one before the first file, and keeps it in memory, since the log cannot hold it. Without that, `norBeforeFinalizing…` frees 50 payments into three mount points. A replica of 0.4.0 cannot read a label, so the first file waits until all are upgraded. Refusing that file until `finalize` was turned down, since a shard that came from 0.2.0 may archive before that.

**On one machine** the replicas do share the directory under a mount point, and no rule in the shard can tell it from a local archive. A tester (a model) archived 99 payments there, and the mount then hid them all.
So only a command makes an archive: `ledger init-archive`, or `--accept-lost-files`. It makes the folder `DIR/SHARD`, without which no replica writes. An archive that has a label or files has that folder, so only a new set-up has the step.
`SharedArchiveTest.nothingIsWrittenInADirectoryThatNoCommandHasMadeAnArchive` and `ArchiveIT` test it. An operator who runs the command under the mount point still gets a local archive.

**Turned down.** Requiring a file system of its own breaks released set-ups. Looking the directory up in `/etc/fstab` would miss mount units, containers and mounts made by hand.

**The tester of the fix** (a model) found lost-archive-blocks-archiving-for-good in its first form. A tester (a model) later unmounted the archive in one run, and the label refused the first file.
Another (a model) ran `ledger archive` beside a replica of 0.4.0. It refused the first file, as it should, but its message names a missing `0-0-HASH.zip` and not the old release. That message is unchanged.
