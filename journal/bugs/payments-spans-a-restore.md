# payments-spans-a-restore

**Found by** the tester (a model) of [the fix](waiting-sink-is-taken-as-a-witness.md) that has `payments` vet the sink.

**How it showed.** The sink was restored while a slow reader was listing it, and the true data was put back during the command's last check. It exited 0 with 27,617 of 38,844 payments.

**Cause.** The check after the listing waited for the sink to be cleared. What ended that wait said nothing of the data that had been listed.

**Fix.** Only the check before the listing waits.

**Test.** `PaymentsCommandTest.aListingThatEndedOnABackupIsNotWholeOnceTheTrueDataIsBack`, which failed before the fix.

**Cost.** A listing that ends just after a sound sink's cold start exits 3, and must be run again.

**The tester of the fix** found that [a slow reader](payments-ends-on-a-backups-last-page.md) could still hide a restore from both checks.
