# lineage-of-disputed-job-names-no-holder

**Found by** the tester of operators' procedures (a model).

**How it showed.** For a disputed job `lineage show` mixed both branches, and named no holder.

**Cause.** It printed where a chain ends only if the chain verified.

**Fix.** It prints where the sink's head puts the job, and marks the false branch. `--json` has `head` and `false_records`. It no longer waits for more records once it has found a fork.

**Test.** `RunbookIT.aJobIsDisputed`, which failed once the line about the sink's head was taken out again.

**Cost.** None.
