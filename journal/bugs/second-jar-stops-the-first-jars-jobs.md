# second-jar-stops-the-first-jars-jobs

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 2.

**How it showed.** A worker was restarted with a second version's jar, and the first version's jobs stopped.

**Cause.** With several jars of jobs each looks in its own first, and the fingerprint covered the whole order.

**Fix.** It covers the order only where that decides what a job reads. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `FingerprintsTest.anOrderThatDecidesNothingDoesNotCountNorDoesASecondJarOfJobs`, in `client`.
