# The console hides what the commands show

**Found by** the tester of the console (a model).

**How it showed.** A job's page showed its oldest 1,000 rows as its last steps, in columns a few letters wide. A failed job had only a green "Verified". The payments' lateness stayed low while a zone or its only worker was dead. Paused jobs were counted as running, by `status` too.

**Cause.** Each figure came from a source that could not know: the first rows, the lineage, the workers that answered, and a zone, which never learns of a pause.

**Fix.** The page keeps the newest rows, at full width, and asks the job's zone for its status. The lateness is "unknown" while a zone with jobs has no worker that reports. A zone's count is called "started". Counting paused jobs by zone would have the sink read every head at each refresh.

**Test.** `ConsoleCommandTest` and `ConsolePagesIT`.

## The rest of that tester's list

| Fault | Fix |
| --- | --- |
| Six lookups that hung used up the browser's connections, and the page said that the console had stopped | A new lookup cancels the last, and a timeout is called that |
| A zone that was back after its takeover showed no word of it | It has the line of `status` |
| An instruction could hide a line break or turn its text round, and a long one made a row 608,923 px high | Such characters are spelt out, and a cell has at most 300 |
| A long badge cut off a column, and amounts had no separators | The tests measure the layout at 1,280 px |
| A tab that a Ctrl-click opened had no key | It asks the other tabs of that port |
| The search box kept another job's id after Back, warnings had raw backticks, an auditor saw a refusal, and the sink's page lacked its delivery | Each is mended |
