# An answer is dismissed that nobody acted on

**Found by** a tester (a model), by reading.

**How it showed.** `delivery answers --json` also lists the answers that wait in an inbox. If such a job ended before `dismiss --file`, its answer was by then kept, and was dismissed with the rest. Nobody had refunded it.

**Cause.** The command took only the job and the id from each line.

**Fix.** It refuses a line whose state is "in its inbox", and exits with 1, as it did while the answer was still there.

**Test.** `DismissTest` failed before the fix.
