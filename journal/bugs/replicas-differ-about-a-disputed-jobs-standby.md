# Replicas store different standbys for a disputed job

**Found by** seed 11752, with a restore forced into every seed, before 0.4.0 was released.

**How it showed.** A follower that had restarted had other rows than its leader. They differed only in the standby of three jobs that no longer ran there, so no answer was wrong.

**Cause.** A sealed job and its transfer share one stay in memory, and go on doing so once the job is disputed. A replica that loads the disputed job's row gets two.
Forgetting a standby's copies changed only the transfer's stay. That changed the job too, but only on replicas that had not restarted.

**Fix.** It changes both.

**Test.** `RecoveredZoneTest.replicasAgreeAboutADisputedJobWhoseSealIsUnsettled`.
