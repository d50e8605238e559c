# forgotten-hop-under-revoked-keys

**Found by** the tester of the fixes to restored zones (a model), in 2 runs of 2.

**How it showed.** A job passed through a zone before the sink heard of it. That zone was restored, and its keys were revoked with `--accept-risk --revoke`. The job then stopped in a sound zone. No step was paid twice.

**Cause.** A restored zone [signs its lost records again](forgotten-hop-under-old-keys.md), but none that revoked keys had signed. That fix had also removed the README's row, which is back.

**Why it stays.** A thief of the zone's disks can make the very same records and tag, and a revocation must end that thief's power.

**Test.** `RotationTest.orHadTheOldOnesRevoked` is expected to fail.
