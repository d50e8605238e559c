# upgraded-worker-pays-by-a-default

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 1.

**How it showed.** After an upgrade with the same jars, three kinds paid 999 for 100.

**Cause.** The loader that serves only hashed bytes left out folders, and service providers in other jobs' jars. Its error could be caught, and some searches raised none.

**Fix.** Both are part of the build. After a request for any other file that was left out, no result of that jar's code is used. A first try checked this in `Task`, which sees only the thread that wraps the job. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `JobLoaderTest.aStepFailsIfItAsksForAFileOfAnotherJobsJarEvenIfTheErrorIsCaught` and `FingerprintsTest.aFolderThatAManifestNamesIsPartOfTheBuild`, in `client`.
