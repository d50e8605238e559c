# code-accept-opens-a-kind-to-every-jar

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 1.

**How it showed.** `code accept` ran while a program with no fingerprint was a worker. A changed jar later paid 999 for 100.

**Cause.** The zone stored a build with no fingerprint beside the others, and that matches every jar.

**Fix.** From format 8 such a build is listed only while its version has no other, and the first jar replaces it. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `VersionsTest.acceptingAWorkerWithNoFingerprintAcceptsNoJar` and the two after it, in the simulator.
