# finalize-splits-zones-with-one-build

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 2.

**How it showed.** After `finalize`, no job moved between two zones whose jars differed in a date under `META-INF`, or in their order.

**Cause.** Each zone pinned its own workers' new fingerprint, and compared only that.

**Fix.** Builds that were pinned from one former fingerprint match between zones. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `VersionsTest.zonesThatSharedAFormerFingerprintShareTheBuildOnceFinalized`, in the simulator.
