# jar-replaced-on-disk-takes-effect

**Found by** the tester of the clients (a model), in 0.5.0. Rank 1.

**How it showed.** A new jar was renamed into place under a running worker, whose job then read the new jar's fee.

**Cause.** The loader opened resources by the jar's path, long after the hash had been taken.

**Fix.** `JarCopy` hashes and serves one private copy. See [what a fingerprint covers](../fingerprints.md), which has the cost.

**Test.** `FingerprintsTest.aJarThatIsOverwrittenOrReplacedUnderARunningWorkerChangesNothing`, in `client`.
