# import-pays-a-second-header

**Found by** the tester of clients (a model), by reading. Rank 1.

**How it showed.** Two CSV files were joined. If the second header read `Job,State` or `state,job`, it was taken for a row, and in the second case every later row had its id and state swapped.

**Cause.** Only a header that was identical to the first was recognised.

**Fix.** Among new jobs, a row is refused if its id is a column's name and one of its cells is `job`, in any case.

**Test.** Five samples in `RowFileTest.refusesWhatItCannotBeSureOf`, which were all read as rows before the fix.

**Cost.** A job whose id is `job` needs JSON Lines, or `job create`.

**Not caught.** A second header whose cell in the id's place names no column that we know, such as `note,job`. It looks like a job `note` with the value `job`.

**The tester of the fix** found [two more such headers](import-still-pays-a-second-header.md).
