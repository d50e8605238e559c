# frozen-leader-after-a-vouch

**Found by** reading, as what remained of [an earlier bug](frozen-leader-serves-a-restored-majority.md). The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** A leader froze. The other two paid on, and were restored from a backup that was four elections old. After one vouch the leader woke, and they followed it. Lists had 56 of 100 payments, and `status` was well.

**Cause.** A vouched replica ended only the term of its backup. The frozen leader's was later, and only a new leader checks for a restore.

**Fix.** The rule is now the leader's, since its memory is the one that survives. It counts no acknowledgement from a member that has restarted until a majority that has not restarted confirms its lead. Failing that, it steps down.

**Turned down.** Having the vouched replica remember whom it skipped. A restart loses that, and a restored replica that nobody vouched for never has it. Skipping a fixed number of terms fails at the second restore of one backup.

**Tests.** `RestartedMajorityTest.itMustBeElectedAgainHoweverManyTermsTheyForgot` and `aFrozenLeaderCommitsNothingWithARestoredReplicaThatWasNotVouchedFor`.

**Cost.** One round of heartbeats when a member restarts. If the third replica cannot answer then, it costs an election.

**The tester of the fix.** No tester has tried it yet.
