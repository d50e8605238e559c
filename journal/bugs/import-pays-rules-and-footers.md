# import-pays-rules-and-footers

**Found by** the tester of clients and connectors (a model).

**How it showed.** From psql's default output, a Markdown table or a file with a comment under its header, `------`, `(2 rows)` and `Checked by Anna` became jobs and paid. The exit was 0.

**Cause.** `Notes` took the first row as its sample of what ids look like. A note in that place was accepted, and switched off the check for the rest of the file. Prose with a second cell always passed. The test of the earlier fix had imitated psql without its rule.

**Fix.** Rules, comments, text in brackets and anything that starts with the word "total" or "sum" are never ids. Other prose is an id only if no id in the file is plain, and not if it stands alone after an empty row.
The rule right under a header is skipped. So is psql's `(N rows)`, if N is right: it then shows that the file is whole.

**Test.** `RowFileTest`: three more forms in `readsAFileAsItWasSaved`, nine rows of `refusesWhatItCannotBeSureOf`, and `idsThatOnlyResembleNotesOrNumbersAreRead` for what must still pass. The first two failed before the fix.

**Cost.** A CSV file that mixes `loan 1` with `loan-2` must become JSON Lines.

**Turned down.** Judging by the majority of rows, as the tester suggested: two rows that are commented out would outvote one real one.

**What no rule can see.** A note that looks just like the file's ids, such as `end` among one-word ids.

**The tester of the fix** found [more forms](import-still-pays-totals.md), and that it [refused a drain's undo file](undo-file-is-refused.md).
