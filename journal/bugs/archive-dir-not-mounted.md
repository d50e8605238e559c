# archive-dir-not-mounted

**Found by** the tester of the sink's leads (a model), on real processes.

**How it showed.** `archive=DIR` named a mount point. `ledger archive` ran while it was unmounted, and freed 111 payments into a file that the mount then hid.

**Cause.** Any directory passed for the archive. The replicas shared a machine, so each could read the file.

**Fix.** The archive has an identity (`ArchiveIdentity`), which the leader reads before and after it writes a file. It is the last file, whose hashes are in the shard's log. Before the first file it is a label: the shard writes one with a random name when it first serves with the setting, and logs it. `status` fails while the label cannot be read.

**Tests.** `ArchiveTest.nothingIsFreedIntoADirectoryThatLacksTheLastFile` and `norIsTheFirstFile…` fail without their halves.

**Cost.** Two reads for each file. The label needs format 6. A lost file or label stops archiving until [the operator accepts the loss](lost-archive-blocks-archiving-for-good.md).

**The rest of its kind.** On separate machines, a leader whose storage was not mounted logged a label that only it could see. And "every replica has read the file" did not prove a shared directory: each leader in turn writes the same file, so with `--accept-lost-files` the third freed 70 payments into three mount points, on real processes.
A label now counts only once every replica has read it, and no first file is written without one. No two leaders write the same label, so that is a proof. `nothingIsFreedIntoDirectoriesThatEachReplicaHasToItself` and `norDoesALabelCount…` fail without this. It costs a write each second for as long as some replica cannot read the label.

**What no label can show.** Replicas on one machine do share the directory under a mount point. Take one run in which the operator chose a local directory, as released set-ups do, and another in which storage will be mounted there tomorrow. The settings and the bytes are the same, and the first must archive. In the second, the mount hides the files and `status` fails, until they are copied out from under it. A shard that is not finalized has no label, and so no proof on separate machines either.
`paymentsOutliveAFirstMount…` shows this, and is expected to fail.

**Turned down.** A marker that the operator must make. It would break every released set-up, and could be made under the mount point just as well. Looking the directory up in `/etc/fstab` would miss mount units, containers and mounts made by hand.

**The tester of the fix** (a model) found lost-archive-blocks-archiving-for-good in its first form. A tester (a model) later unmounted the archive in one run, and the label refused the first file.
