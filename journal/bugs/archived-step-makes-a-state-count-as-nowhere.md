# An archived step makes a state count as nowhere

**Found by** a tester of the fixes for lost zones (a model), on real processes. Rank 1.

**How it showed.** Ten jobs' copies were of a step that had been archived. A write-off stranded all ten beside their copies, and `zone recover` listed all ten as lost.

**Cause.** A shard leaves an archived step's hash out of its answer, and reads the archive for the next time. `Fetcher` took that for "the ledger has none", which is a final no.

**Fix.** A step that is paid and left out means "not now", and the wait names the shard. A shard gives an empty hash for a step whose file is given up, so that nobody waits for that. Such a state counts as one [that nothing can check](state-in-doubt-is-passed-over.md).

**Test.** `LastChanceTest.aStateWhoseStepIsArchivedIsWaitedFor` failed without the fix.

**Cost.** A write-off or a recovery that needs such a state waits while the archive is away.
