# Numbers and dates that were saved again pay twice

**Found by** the tester of this release's fixes (a model).

**How it showed.** Ids and keys such as `+4915112345678`, `2027.10` and `2027-01-10` paid again once a spreadsheet had rewritten them.

**Cause.** The fix for leading zeros knew only plain digits.

**Fix.** `CellValue` gives each number and date one value, and new names are compared by that. A date's value is its sorted numbers, since nothing says which is the month. Two dates in one layout are compared in order, or a daily key would be refused on most days of the year.

**Test.** `SavedAgainTest`.

**Cost.** An import with a date or a decimal for an id lists every job whose id begins with a digit. Months' names are known only in English, by three letters. A date that became its serial number is not found.
