# import-still-pays-totals

**Found by** the tester of the fixes to imports (a model). Rank 1.

**How it showed.** After the fix of [import-pays-rules-and-footers](import-pays-rules-and-footers.md), these still became jobs and paid: Markdown's `**Total**` and ids in backticks, psql's `RESET` after its count of rows, its Unicode rule, `EUR Total` among ids with spaces, and a negative rounded id.

**Cause.** Each was a form that the patterns lacked.

**Fix.** An id needs a letter, a digit or a symbol, and no markup. "Total" counts as a last word too. No row may follow psql's count. A rounded id may have a sign.

**Test.** Seven rows of `RowFileTest.refusesWhatItCannotBeSureOf` and one of `readsAFileAsItWasSaved`, which failed before the fix.

**Cost.** An id with a backslash, or with a leading star or backtick, must come as JSON Lines.

**What no rule can see.** A one-word note among one-word ids, such as `Summe`. `--dry-run` gives the count of jobs.
