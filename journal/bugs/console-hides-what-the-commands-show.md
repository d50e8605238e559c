# The console hides what the commands show

**Found by** the tester of the console (a model).

**How it showed.** A job's page showed its oldest 1,000 rows as its last steps, in columns a few letters wide. A failed job had only a green "Verified". The payments' lateness stayed low while a zone or its only worker was dead. Paused jobs were counted as running, by `status` too.

**Cause.** Each figure came from a source that could not know: the first rows, the lineage, the workers that answered, and a zone, which never learns of a pause.

**Fix.** The page keeps the newest rows, at full width, and asks the job's zone for its status. The lateness is "unknown" while a zone with jobs has no worker that reports. A zone's count is called "started". Counting paused jobs by zone would have the sink read every head at each refresh.

**Test.** `ConsoleCommandTest` and `ConsolePagesIT`.
