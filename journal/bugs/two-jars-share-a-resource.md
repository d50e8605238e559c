# One jar's resource replaced another's

**Found by:** the second tester of clients (a model).

**How it showed:** Two jars of jobs each had a `fees.properties`, or named their own version of a library in their manifests. The second job paid the first one's fee.

**Cause:** All jars shared one loader, and only the classes of the named jars were compared.

**Fix:** Each jar that declares jobs has its own `JobLoader`, with itself and its manifest's libraries first. Libraries that are named with `--jobs` belong to no jar in particular, so when several jars declare jobs, libraries that differ in a resource are refused. Their manifests are followed too.

**Test:** `JobLoaderTest.eachJarOfJobsReadsItsOwnResources` and `librariesThatDifferAreRefusedIfSeveralJarsCouldMeanEither`. Both failed before.

**Cost:** A library is loaded once for each jar of jobs that uses it.
