# import-pays-two-summary-rows

**Found by** a tester (a model) of [the guard against totals](import-pays-totals-in-other-languages.md), before the release.

**How it showed.** A list of `loan-1` and `loan-2` ended with `Mittelwert;350` and `Anzahl;2`, which are an average and a count. `job import --dry-run` counted four jobs and no bad line. Either row alone was refused.
A rounded total above a row such as `Geprüft` passed in the same way.

**Cause.** The last row was a trailer only if it had the file's one id without digits. So two trailers hid each other.

**Fix.** The last row is a trailer if all the ids without digits come at the end, and are no more than the rows above them. One trailer is the smallest case of that rule.
The error names the last row. Once that is removed, it names the one before.

**The price.** `loan-1, loan-2, payroll, rent` is refused. JSON Lines is the way out, as the error says.

**Still unseen.** These three are read as jobs, since nothing tells them from jobs:

- A total whose id is a number, below ids that are numbers: `1001;300`, `1002;400`, `2;700`.
- An average or a rounded total, below ids that have no digits.
- A total below such ids, if the amounts are in a form that `Totals` does not read, such as `(100)` for -100.

**Test.** The row with `Mittelwert` in `RowFileTest.refusesWhatItCannotBeSureOf`. It failed before the fix.
