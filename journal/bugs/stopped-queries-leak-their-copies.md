# Stopped queries leak their copies of a build

**Open.** Found by the tester of the fixes to delivery and queries (a model). Rank 2, and narrow. The fix to [runaway queries](runaway-query-ends-workers.md) caused it.

**How it shows.** A job has a static table of 100 MB, and starts a daemon thread. After five queries timed out, every query was stopped. A few queries later the worker exited.

**Cause.** `QueryRunner` loads the build again after each stop, and the thread keeps the old copy alive.

**Left to try.** Keep the copy after a mere timeout. While two forgotten copies are not collected, load no other, and say why.
