# upgraded-worker-fails-jobs-that-use-a-schema

**Found by** a tester (a model) who tried to break the fixes, before 0.6.0 was released. Rank 2.

**How it showed.** Jobs that load an XML schema from their jar failed after an upgrade.

**Cause.** The JDK's parser turns a URL into a string and back, and the scheme of jobs' resources was not registered.

**Fix.** `JarUrls` registers it. See [what a fingerprint covers](../fingerprints.md), which has the options and the cost.

**Test.** `FingerprintsTest.aResourceOpensFromTheTextOfItsUrl`, in `client`.
