# A restored sink that has not yet halted is taken as a witness

**Found by** a tester of the operator's tools (a model), by reading. Rank 1: a wrong answer.

**How it showed.** A sink was restored while its zones were down, so it [waited](K10.md) and had not halted. On real processes `payments` listed the backup's ledger and exited with 0.
By the same cause `verify --ask-sink` would call an old export's last record the head, and a newer job was "no such job". Even a halted sink's short list had exit 0.

**Cause.** Commands asked only whether the shard had halted, and `payments` only for an unknown job. But exit 0 needs positive evidence, and a shard that will not pay by its own ledger is no authority on it.

**Fix.** `payments` and `verify --ask-sink` wait until the shard awaits nobody. They exit with 3 if it still does at their timeout, has halted, or is shown marks that it never gave. `payments` prints what the shard has first, since the runbook saves that.
The Java client asks the zones before it believes such a shard's "no such job". A new leader answers `GetSink` only once it knows whom it awaits, since until then it seemed to await nobody.

**Tests.** `RestoredSinkIT.itPaysOnOnce…`, `MoverTest.norOneThatHasYetToHear…` and `WitnessesTest.aLeaderThatDoesNotYetKnow…`. All failed before the fix. Two lines of `RestoredSinkIT` had expected exit 0 from a halted sink's `payments`, and now expect 3 with the rows.

**Cost.** After a cold start with a dead zone, those commands exit with 3 until it is back or written off. Each makes one more call for each shard, and so does a search for an unknown job.

**Turned down.** Trusting the shard for the jobs of zones that have answered. Payments take that risk so that one dead zone does not stop them all, and a check has no such need.

**The tester of the fix** (a model) found that it had missed `lineage show`, `where` and `export`, which named an old holder with exit 0. They were taken to be covered by the audit's marks, which they do not use. They now wait in the same way, at the same cost: `AuditorTest.norIsOneUntil…`, which failed before.

**Left as they were.** `audit` shows the shard each zone's mark itself, and is incomplete without a zone, but that [missed the database](audit-passes-a-waiting-sink.md). The list of a write-off goes by the rule for payments. A backup with no job and no database awaits nobody, so it is believed until a zone reaches it.

**Two later leads,** followed by the fixer of the sink (a model):

- `payments` listed first and waited afterwards. If the true data was put back during that wait, it had printed the backup's ledger, or "no such job", and did not exit with 3. It now waits first, lists in any case, and asks again. `PaymentsCommandTest` failed before. A dead shard now costs it two timeouts.
- `job list` exits with 3 while a restored zone has forgotten a job that the sink places there. That is right, since the list lacks the job, and it ends with the zone's write-off. But the message blamed the sink. It now points to `audit`, which names the zone: `CustodyClientTest.aJobThatItsZoneHasForgottenIsReferredToTheAudit`.
