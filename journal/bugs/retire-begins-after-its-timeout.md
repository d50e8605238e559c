# retire-begins-after-its-timeout

**Found by** the tester of the fix for [steps in doubt](../states-wait-for-the-log.md) (a model). That fix caused it, and no release had it. Rank 2.

**How it showed.** `job retire` of a paused job timed out while the log's storage was away. When that returned, the job was retired.

**Cause.** The zone waited in memory for the log, and did not ask whether its caller was still there.

**Fix.** A retirement whose caller has given up goes no further than its pause.

**Test.** `UnshippedStepsTest.aRetireWhoseCallerHasGivenUpDoesNotBeginLater`.
