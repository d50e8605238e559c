# The list of all jobs called a paused job running

**Found by** the tester of the fixes to answers (a model).

**How it showed.** While the sink was silent, `job list` without `--zone` showed a paused job as running. It did exit with 3.

**Cause.** Only the sink knows that a job is paused. The fix for `job list --zone` and `job show` said "running or paused" without it, but missed this list.

**Fix.** The full list says the same. It costs nothing.

**Test.** `UnknownAnswersTest`. That case was not run without the fix; the tester's script showed the fault.
