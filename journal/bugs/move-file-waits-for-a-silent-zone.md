# move-file-waits-for-a-silent-zone

**Found by** the tester of load (a model), on real processes.

**How it showed.** A file's 100 moves to a sound zone waited 70 s behind 12,000 to a dead one.

**Cause.** All moves shared one window. One unanswered call also stopped the rows of every zone.

**Fix.** Each destination has its own window, and gives up only its own rows. The second also holds for imports.

**Test.** `BulkTest.aSilentDestination…` failed before the fix.

**Cost.** None.

**What remains.** A silent sender still ends the rows with the same destination and shard. They are reported as not tried, with exit 3.

**The tester of the fix** (a model) saw 10,241 jobs sealed at once on a narrow uplink, against 4,000 before. The destinations now share those 4,000, with at least 500 each, so a file that sends most jobs to one of many zones has fewer open. `BulkTest.moreDestinations…` failed before that change, which no tester has tried.
