# import-pays-a-lettered-trailer

**Found by** two testers (models), on real processes. Rank 1.

**How it showed.** `TOTAL2027` below `LN20411` became a job, and paid the file's sum. So did `Count_2027,500` below 500 small loans. Good files were refused if a day or a term happened to add up.

**Cause.** Any word with a digit counted as the same numbering, which skipped the checks. A count was doubted only if it was below the mean. Every column counted as an amount, even an ignored one.

**Fix.** [The file's owner states its count](../stated-counts.md). Without one, the last row is checked whatever its id.

**Tests.** In `RowFileTest`: those rows of `refusesWhatItCannotBeSureOf`, `aBanksOrdinaryFileNeedsNoCount`, and the tests of counts and sums.

**What stays.** With no `--count`, a row that is no job still pays if its id and amount look like a job's, as a balance brought forward may.
