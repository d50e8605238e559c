# a-word-ties-a-job-to-another-kinds-jar

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 2.

**How it showed.** Loans stopped when the jar of leases was replaced, because their code had the text "version".

**Cause.** Every string was taken for the name of a bundle, and the other jar had a `version.properties`.

**Fix.** A bare word counts only in a class that loads bundles. The worker logs each jar that joins a build. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Why the rest stays.** A job that really names a class, a service or a file of another kind's jar runs those bytes, so they must be in its fingerprint. Hashing only the named files would miss what those classes load by computed names, and stop such jobs at the upgrade. Moving the shared files to a library ends the tie.

**Test.** `FingerprintsTest.aJobStillFindsWhatItNamesInAnotherJobsJarAndOtherJobsDoNotDependOnThat`, in `client`.
