# masked-boot-id

**Found by** the fixer of the clocks (a model), by reading what containers do to `/proc`. It was not run in one.

**Cause.** A container may mask a file with an empty one. An empty `boot_id` named every boot alike, so a rebooted machine's monotonic clock kept its old origin, and gave a wrong count.

**Fix.** An empty id is an unknown one, so each restart there counts as a reboot. That is also the cost.

**Test.** `KernelClocksTest.aBootIdThatAContainerHidesNamesNoBoot`. The product never reads `/proc/uptime`, and that class no longer does.

**The tester of the fix.** No tester has tried it yet.
