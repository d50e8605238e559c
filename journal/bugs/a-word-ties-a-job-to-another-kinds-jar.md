# a-word-ties-a-job-to-another-kinds-jar

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 2.

**How it showed.** Loans stopped when the jar of leases was replaced, because their code had the text "version".

**Cause.** Every string was taken for the name of a bundle, and the other jar had a `version.properties`.

**Fix.** A bare word counts only in a class that loads bundles. The worker logs each jar that joins a build. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `FingerprintsTest.aJobStillFindsWhatItNamesInAnotherJobsJarAndOtherJobsDoNotDependOnThat`, in `client`.
