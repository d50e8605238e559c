# halted-sink-confirms-a-revocation

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it showed.** A sink that runs on a backup confirms a site's new description, such as one that revokes a key. Once its true data is back it lacks that description, until it is announced again or is in the replicas' federation file.

**Cause.** A halted shard takes descriptions, since it may need them in order to hear its zones.

**Fix.** A halted or waiting shard still logs a description and uses it, but answers with the gate's refusal. The command then exits with 3, and succeeds when it is run again at a shard that serves.

A recovery of the sink could lose a confirmed description in the same way. So from format 7 a shard confirms one only once it is in the off-site log.

**What remains.** A backup that lost no decision passes the gate, and is then the sink. Putting the other data back is a restore, which loses any description since.

**Cost.** No change of keys or replicas finishes while a shard waits, or cannot reach its log. If the shard waits for the zone that needs the change, excuse that zone first.

**Tests.** `MistakenRestoreTest.aRevocationThatTheSinkConfirmsOnABackupOutlastsIt` and `norDoesItConfirmOne…`, and `RecoveredSinkTest.aRevocationIsConfirmedOnlyOnce…`.
