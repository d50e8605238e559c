# A lost file of the archive blocks a cold start

**Found by** the tester of the sink's fixes (a model), by reading. A test on real PostgreSQL then showed it.

**How it showed.** The next payment that the database needed was in a file that could not be read. After a cold start, the shard went on waiting for that database, and served nothing.

**Cause.** The feed checked the database's mark by asking for its next page.

**Fix.** It checks the mark alone.

**Test.** `ArchivedFeedTest.aDatabaseThatNeedsALostFile…` fails without the fix.

**Cost.** None. A database that has rows but no mark is still compared by its last payment, which may need the archive.
