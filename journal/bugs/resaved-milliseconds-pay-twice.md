# Keys with milliseconds pay twice when they are saved again

**Open.** Found by the tester of the fixes to delivery and queries (a model). Rank 1, and narrow.

**How it shows.** Keys such as `2027-01-10 14:45:30.123` come back as `45:30.1`. The second file is sent with its true count and sum, and 600 is paid of 300. The tester typed that file from what it knew of Excel, and used no spreadsheet.

**Cause.** `CellValue` gives `45:30.1` no value, so it passes as text.

**Left to try.** Refuse a new id or key of that form, as one that a spreadsheet has cut, unless `--new-numbers` is given.
