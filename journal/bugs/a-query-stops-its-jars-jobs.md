# A query stops its jar's jobs

**Found by** a tester of this release's fixes (a model), on real processes. No release had it. Rank 2.

**How it showed.** One query asked for a German bundle that only another kind's jar had. All 20 jobs of its jar then failed until the worker restarted.

**Cause.** A loader remembers that it has refused a file, since the code may have kept a default in its place. Queries and steps shared that loader.

**Fix.** Queries have [their own copy of the build](runaway-query-ends-workers.md), which is dropped after a refusal.

**Test.** `JobLoaderTest.aQueryThatIsRefusedAFileHarmsNoStepAndNoLaterQuery`. It was not run without the fix, but the tester's script was.
