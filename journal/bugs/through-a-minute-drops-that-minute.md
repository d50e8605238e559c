# through-a-minute-drops-that-minute

**Found by** the tester of an auditor's questions (a model), on real processes.

**How it showed.** `--through 23:59+01:00` left out the moves of that minute, and exited with 0.

**Cause.** Any time but a date was one millisecond long.

**Fix.** In `--through` and `--on`, a time covers the last unit that was typed, and `now` covers every record, however it is dated. `departures` refuses `--on` a moment. `where --at` a time still means that moment.

**Test.** `PeriodOptionsTest` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.
