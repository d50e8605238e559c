# halted-sink-confirms-a-revocation

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it shows.** A sink that runs on a backup confirms a site's new description, such as one that revokes a key. Once its true data is back it lacks that description, until it is announced again or is in the replicas' federation file.

**Cause.** A halted shard takes descriptions, since it may need them in order to hear its zones.

**Still open.** No fix was tried.

**Test.** `MistakenRestoreTest.aRevocationThatTheSinkConfirmsOnABackupOutlastsIt` is expected to fail.
