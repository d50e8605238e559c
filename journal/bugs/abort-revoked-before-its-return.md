# abort-revoked-before-its-return

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it shows.** A zone aborts a move on a backup. It gets its true disks back, and its keys are replaced and revoked, all before the sink has the sender's Return. The job pays, but the zone never signs that Abort again, so only revoked keys certify it.

**Cause.** A shard keeps such an Abort for its zone only if it counts in the same advance as the Return.

**Fix.** From format 7 the shard keeps the Abort's bundle when it first takes it, and gives it to the zone once the Return has come.

**Test.** `MistakenRestoreTest.evenIfItsKeysAreRevokedBeforeTheSinkHasTheReturn`, which failed before the fix.

**That fix and its test are gone,** since [a restored zone signs nothing](../silent-zones.md). So there is no such Abort.
