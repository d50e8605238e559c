# An accepted loss stops the feed of a new database

**Found by** the tester of the sink's fixes (a model), on real processes.

**How it showed.** A file of the archive was lost, and the operator accepted that. The database was then replaced by an empty one. It got none of 11,550 payments, and archiving waited for it. Jobs paid, and `status` named the file.

**Cause.** The feed gave every payment in order, and could not read those.

**Fix.** The feed passes a block if it cannot read it and an operator has accepted its loss. That leaves a gap in `sequence`, at which the manual's query waits. `Mender` does not report that gap, and fills it if the file comes back.

**Test.** `ArchivedFeedTest.anEmptyDatabaseGets…` fails without the fix.

**Cost.** The query of 0.4.0 passes such a gap with no sign, as it does during a restore. The changelog has the step that replaces it. `Mender` spends about two seconds on each lost block in every round, so a large loss makes it slower to find deleted rows.

**The tester of the fix** (a model) found that the feed held in ten checks. But `status` showed the feed's cursor as "Payments in the database", which was 1,925 where it had 1,540. It now says "Last payment in the database". That wording has no test.
