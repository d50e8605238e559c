# swapped-jars-run-unaccepted

**Found by** a tester (a model) who looked for the same mistake elsewhere, in 0.5.0. Rank 1.

**How it showed.** Two libraries had `fees.csv`. In the other order the job paid 999 for 100, under the same fingerprint.

**Cause.** The jars' hashes were sorted.

**Fix.** They are hashed in the order in which the loader searches them. See [what a fingerprint covers](../fingerprints.md), which has the cost.

**Test.** `FingerprintsTest.soDoesEachOrderOfTheJars`, in `client`.
