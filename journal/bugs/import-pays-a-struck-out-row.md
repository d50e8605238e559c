# import-pays-a-struck-out-row

**Found by** the tester of clients and connectors (a model).

**How it showed.** `job import` took `~~pay-2~~` and `_pay-3_` from a Markdown table as ids. The row that was struck out paid, and the other paid beside `pay-3`.

**Cause.** [The rule for markup](import-still-pays-totals.md) knew only stars, backticks, double underscores and backslashes.

**Fix.** It also knows an id between single underscores, tildes or HTML tags, and a link.

**Test.** Four rows of `RowFileTest.refusesWhatItCannotBeSureOf`, which failed before the fix.

**Cost.** A real id such as `_a_` needs JSON Lines, in an import and in a file of moves where it is alone on its row.

**The tester of the fix** (a model) found that such a row [was dropped above the header](import-drops-a-marked-row-above-the-header.md). `~~w~~x`, `![a](b)` and `<!--c-->` are still taken as ids.
