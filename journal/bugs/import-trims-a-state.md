# import-trims-a-state

**Found by** the tester of clients and connectors (a model).

**How it showed.** Python's `csv` module wrote the fixed-width state `    12500012ACME` with no quotes. The import dropped its spaces, the fields shifted, and the job paid 12,500,012 for 1,250.

**Cause.** The parser ignores spaces around a cell, so that typed files (`a, z01`) and aligned tables read well. That applied to `state` too. A quoted state of spaces alone was also dropped as blank.

**Fix.** A state that has spaces around it and no quotes is refused, with its line. Commons CSV does not say whether a cell was quoted, so `CsvLines.bare` steps through the record's text by the lengths of the parsed cells.

**Test.** `RowFileTest.aStateKeepsItsBytes`, and four rows of `refusesWhatItCannotBeSureOf`. They failed before the fix.

**Cost.** An aligned table with a `state` column is refused.

**Turned down.** Keeping the spaces, as RFC 4180 says: `pay-1, loan, 1250` has so far given the state `1250`, and would silently have given another.
Parsing twice, with and without the spaces: `a, "b,c"` splits into different cells each time.

**The tester of the fix** found that [psql's escapes](import-garbles-psql-copy.md) still changed a state.
