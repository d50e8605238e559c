# import-pays-totals-in-other-languages

**How it showed.** A list of two loans, of 300 and 400, ended with `Gesamtergebnis;700`. That row became a third loan, and the sum was paid once more. So did six other languages' totals, a last line of `EOF`, and a bare count of rows.

**Cause.** The guard was a list of English spellings. It had been lengthened twice, and each time the journal said that no rule could see the rest.

**Fix.** `Totals` looks at what a total *is*. A row is refused if one of its numbers is the sum of the rows above it, or of all the other rows. The last row is also refused if it is the only id without digits, or a count of the rows.
Ignored columns count too. Each column is read twice, with a point and with a comma as its decimal mark, so nothing has to guess the locale.

**The price.** `ann 100, bo 100, cy 200` is refused, though it may be three jobs. The error names the line and the way out, which is JSON Lines.
A row that is numbered like another is spared, or `loan-3` would be refused whenever it owed as much as the first two. So would the third row of any file with a column of row numbers.

**A wrong first draft.** Any last id of a unique shape counted as a trailer. That refused a real id of 18 digits, so a number must now equal the count of rows.

**The same kind.** `#REF!`, `1.25E+12` and `="00123"` were taken as typed. They are now refused. Unwrapping `="00123"` would be friendlier, but 0.3.1 made a job with those marks in its id, and importing the file again would make a second.

**The missing line break.** A file with no line break after its last row was refused as cut off ([K3](K3.md)). Google Sheets saves every file so, and RFC 4180 allows it, so it is now read. A cut inside the last cell can no longer be seen, unless it leaves a quote open. The manual says so.

**Test.** Sixteen rows of `RowFileTest.refusesWhatItCannotBeSureOf`, `aTotalIsFoundInAnIgnoredColumn` and one row of `readsAFileAsItWasSaved`. All failed before the fix.
