# An upgrade swapped a job's resource

**Found by:** the tester of [the fix for two jars](two-jars-share-a-resource.md) (a model), which caused it before any release.

**How it showed:** With `--jobs site.jar --jobs jobs.jar`, 0.3.0 paid the fee in the first, 25. The new worker paid the default in the second, 1,000.

**Cause:** A jar of jobs was always put first, whatever the order given.

**Fix:** With one jar of jobs the order is kept, as in 0.3.0. With several, an earlier library that differs from a jar of jobs in a resource is refused.

**Test:** `JobLoaderTest.aLibraryThatIsNamedFirstOverridesALoneJarOfJobsAndIsRefusedBesideSeveral`, which failed before.
