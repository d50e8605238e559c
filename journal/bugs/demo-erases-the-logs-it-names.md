# demo-erases-the-logs-it-names

**Found by** a developer (a model), while running `DistributionIT` on starved cores.

**How it showed.** `custody demo` failed with "See the logs in" a directory that was gone.

**Cause.** It erased its whole directory at every exit.

**Fix.** After a failure it keeps the logs, and erases the keys and data.

**Test.** `DistributionIT.aDemoThatFailsKeepsItsLogsButNoKeys`. Before the fix, its command left no file.

**Cost.** A failed demo leaves its logs in the temporary directory. No tester has tried the fix.
