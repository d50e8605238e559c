# Numbers and dates that were saved again pay twice

**Found by** the tester of this release's fixes (a model).

**How it showed.** Ids and keys such as `+4915112345678`, `2027.10` and `2027-01-10` paid again once a spreadsheet had rewritten them.

**Cause.** The fix for leading zeros knew only plain digits.

**Fix.** `CellValue` gives each number and date one value, and new names are compared by that. A date's value is its sorted numbers, since nothing says which is the month. Two dates in one layout are compared in order, or a daily key would be refused on most days of the year.

The first fix left two cases, and made a third:

- A date can become its serial number. Each date now has the serials of every day that it may mean, counted from 1900 and from 1904. A date with no year may be of this year or the last.
- Only a job's last 10,000 steps were read. The command now reads back until it has each key that the job remembers. If a million steps do not reach that far, it cannot tell, and refuses every new number or date.
- One silent zone or shard failed the whole file. It now holds up only the rows that need it.

A later tester (a model) paid 600 of 300 with keys that were times, as in `09:30` and `01/10/27 02:45 PM`. Those, fractions of a second, whole names of months, `.75` and `TRUE` now have values too.

**Tests.** `SavedAgainTest` and `RespellingsTest`. Their cases for these failed before the fix.

**Cost.** An import lists every job whose id begins with a digit or a month, if the file has a date, a decimal or a whole number up to 73,050 for an id. A file of numbered keys takes as long as its jobs' histories. Months' names are known only in English.
