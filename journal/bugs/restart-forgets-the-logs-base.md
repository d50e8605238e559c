# A restart forgets the entry before the log

It cost time, and never an answer.

**Found by** `StorageTest.aReplicaThatWasAwayNeedsNoCopyThoughTheOthersRestarted`, which failed once on an overloaded machine. That was on the unreleased work in d0b71365, from which the fix is taken.

**Cause.** To send an entry, a leader must state the term of the one before. No file had the term of the entry before the oldest segment. So after a start, `SegmentLog.recover` gave up the oldest entry, and used it only for its term.
A follower whose log ends exactly where that segment begins then needed a copy of the rows. The test meets this if a compaction falls between the follower's last entry and the next.

**Test.** `StorageTest.norDoesOneThatLeftJustAsTheLogWasCompacted` forces it, and failed before the fix.

**Fix.** The replica stores the log's base, with a checksum, in the file `log-base`, whenever it deletes segments. A start uses it if it is the entry just before the oldest segment. Otherwise, as after a crash in between, it does as before.
The file is beside `log/`, since earlier releases refuse any other file inside. They ignore it, so it is written before a site is finalized too.

**Turned down.** Each term begins with an empty entry, so an entry with a command has the term of the one before. But the log would then rely on a habit of Raft's, in old data too.

**Cost.** One small synced file for each compaction.

**Its tester.** No tester has tried it yet.
