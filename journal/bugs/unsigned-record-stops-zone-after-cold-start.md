# A record that cannot be signed stops its zone after a cold start

**Found by** the tester of the operator's tools (a model). [K10](K10.md)'s fix caused it. A zone had lost two signing keys, and someone had tried to create a job there. After a cold start of the sink, none of its running jobs paid.

**Cause.** A zone answered only once it had brought every unconfirmed record, and it can bring none that has no certificate.

**Fix.** Those records matter only because the lost history may have ended an epoch by one. So the zone passes over a Create, which ends none, and whatever its present leader wrote and never had certified.

**Test.** `RestoredSinkTest.recordsThatAZoneCouldNotSignDoNotKeepItFromAnswering`, which failed before.

**What remains.** Certificates are not logged, so a leader that has never had one cannot know what an earlier leader sent. If it inherits an unconfirmed Seal, Reassign or Retire, its zone's jobs wait after a cold start until it can sign. The runbook says so.
