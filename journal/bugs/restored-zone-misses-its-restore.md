# restored-zone-misses-its-restore

**Found by** the tester of known leads about zones (a model), on real processes.

**How it showed.** A restored zone rotated its keys before its links opened. It never found out, sealed a job that had left, and two zones admitted one epoch. It also admitted a job that its lost policy forbade.

**Cause.** A zone believes only checkpoints under its present keys, so the rotation voided every proof. The rotation's advert also outranked the lost policy.

**Fix.** A cold zone takes no new roster until every shard and every peer has shown it what they have. A restored zone takes none. `--accept-risk` overrides both, since a zone may need keys to sign at all. A cold zone also waits for its peers before it signs, and a receiver keeps the checkpoint of a Seal.

**Test.** `MistakenRestoreTest.newKeysDoNotHideARestore`, `aColdZoneAdmitsNothingBeforeALatePeerHasShownItsLostPolicy` and `aReceiverShowsAZoneTheSealThatNeverReachedTheSink`.

**Cost.** After a cold start, one silent site blocks a rotation, and so the last step of replacing a replica, until the operator accepts the risk. A silent peer delays the zone's first record by 3 s. Keeping a Seal's checkpoint needs format 6.

**Turned down.** Believing, in memory, the keys that the process began with is lost at a second restart. Believing all old keys would let their thief stop a sound zone. `--revoke` does not imply `--accept-risk`, since that would reopen the bug for a plain command.

**`--accept-risk` still hid a restore,** as the seeds showed once they forced keys early. The zone now logs which roster it had, and believes that too until it has compared with every site. The sink [takes those keys for as long](forgotten-hop-under-old-keys.md), so their thief gains nothing by it. `MistakenRestoreTest.norDoKeysThatAreForcedOnIt` checks it.

**Revoking those keys hid it too,** and so did a snapshot's plain rotation. A checkpoint now has [a tag](forgotten-hop-under-old-keys.md) that outlasts its keys. `MistakenRestoreTest.norDoesRevokingTheKeysOfItsProof` and `RotationTest.aSnapshotThatChangesItsKeys…` fail without it.

**What cannot be fixed** is the time before any proof arrives. Take a zone that crashed at the moment of the backup, beside a dead peer, and one that was restored while that peer, its only witness, is cut off. Their disks and messages are the same, and the first must go on. So does the second, until the peer is back. A snapshot of running machines likewise looks like a pause, until its next probe is answered. The sink [now has proof of lost policies too](cut-peers-let-a-backup-spoil-true-disks.md).

The tester of the fix (a model) saw a restored zone refuse a plain rotation. By reading, it found that the refusal's advice dropped the caller's `--revoke`, which is mended.
