# An accepted loss stops the feed of a new database

**Found by** the tester of the sink's fixes (a model), on real processes. **Open.**

**How it shows.** A file of the archive is lost, and the operator accepts that. The database is then replaced by an empty one. It gets none of 11,550 payments, and archiving waits for it. Jobs pay, and `status` names the file.

**Cause.** The feed gives every payment in order, and cannot read those.

**What a fix needs.** The feed and `Mender` would have to pass the accepted gap. The manual's query would wait there, and the query of 0.4.0 would skip those payments with no sign. So the tables would also have to tell readers of the gap. That has not been tried.

**Way out.** Restore a dump that has the lost payments, or give the database up.

**Test.** `ArchivedFeedTest.anEmptyDatabaseGets…`, which is expected to fail.
