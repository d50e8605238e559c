# import-still-pays-a-second-header

**Found by** the tester of the fixes to calls and evidence (a model). Rank 1, and narrow.

**How it showed.** Of two joined files, the second began with an ignored column, or had another separator. Its header became a job, and its rows were misread.

**Cause.** [The first fix](import-pays-a-second-header.md) knew only wanted columns, and only the first file's separator.

**Fix.** It counts ignored columns too, and splits the cells by every separator.

**Test.** `RowFileTest.aSecondHeaderMayBeginWithAnIgnoredColumn` and a sample in `refusesWhatItCannotBeSureOf` failed before.

**Cost.** An id such as `job;state` needs JSON Lines.
