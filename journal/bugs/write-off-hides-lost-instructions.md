# A write-off said nothing of the instructions that it lost

**Found by** a tester (a model), on real processes. No release had instructions.

**How it showed.** Four live jobs had acknowledged instructions in their inboxes when their zone was written off. The list of stranded jobs did not mention them, nor did `status` or the manual. An operator who created the jobs again by the manual would never have had those instructions sent again. Only `job show` counted them, one job at a time.

**Cause.** The list is older than live jobs. For the same reason it dated a wait with no deadline in the year 37648, and `job history` called the lost zone until its timeout.

**Fix.** The list, which `zone recover` shares, has the column `unconsumed`, and says `never` for such a wait. `job history` says at once that the zone is written off.

**Tests.** `StoppedJobsTest` and `JobClientTest.theHistoryOfAStrandedJob…` failed before the fix.

**Cost.** The list has one more column. It gives only numbers, since the key to the instructions was lost with the job's state.
