# import-shifts-a-wide-row

**Found by** the tester of clients and connectors (a model).

**How it showed.** `psql -A` quotes nothing. Under `job|state|note`, the row `b|1250|JPY|` made a job with the state `1250`, which paid euros for yen. In a file with tabs, two ditto marks (`"`) swallowed the rows between them. Both imports exited 0.

**Cause.** A cell beyond the last heading was refused only if it held something, and here the extra one was the empty note. The ditto marks are valid CSV for one cell of several lines.

**Fix.** A row with more cells than the header is refused. In a file with tabs or bars, so is a quoted cell that holds both a line break and the separator.

**Test.** Four rows of `RowFileTest.refusesWhatItCannotBeSureOf`, which failed before the fix.

**Cost.** A file whose rows end with a separator that its header lacks is refused.

**Turned down.** Accepting such a file if *all* its rows are too wide. That is just how it looks when every state holds a bar.

**The tester of the fix** (a model) tried `variants` and 23 files from psql, Python and Markdown. None lost a row. By reading, ditto marks still swallow rows if psql is told to print commas with no quotes and no footer, and such a state as `"abc"` loses its quotes. Both are valid CSV for something else, so no reader can tell.
