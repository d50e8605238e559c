# import-garbles-psql-copy

**Found by** the tester of the fixes to imports (a model). Rank 1.

**How it showed.** In the default output of psql's `\copy`, a null became the state `\N`, and each backslash in a state was doubled. The jobs paid on those bytes.

**Cause.** Any text with tabs was read as RFC 4180, which has no escapes.

**Fix.** In a file with tabs, a cell with a backslash and no quotes is refused, with the advice to export CSV.

**Test.** Two rows of `RowFileTest.refusesWhatItCannotBeSureOf`, which failed before the fix.

**Cost.** Such a cell from a spreadsheet must be quoted.

**Turned down.** Decoding the escapes. Nothing in the file says whether its writer made any.
