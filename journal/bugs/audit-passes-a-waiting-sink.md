# audit-passes-a-waiting-sink

**Found by** the fixer of the commands (a model), from a lead.

**How it showed.** The sink and its zones were restored together while the sink's database was down. The sink had 31,083 payments and the database 50,387, and `audit` passed. Once the database was back the sink halted.

**Cause.** The audit shows the sink each zone's mark, and so was [thought](waiting-sink-is-taken-as-a-witness.md) not to need its word that it awaits nobody. But the database has a mark too, which only the sink reads.

**Fix.** It first waits out a cold start, as `lineage` does, and is incomplete if a shard is then still in doubt.

**Turned down.** Giving the shard up at once, as `lineage` does. After a cold start with a dead zone the audit would then find no fault in any job.

**Test.** `AuditorTest.norDoesAnAuditPassUntilThen`, which failed before the fix. On real processes it now exits with 3, and with 1 once the database is back.

**Cost.** While a shard awaits anyone, an audit takes one more timeout. Its last line then says that it has not checked that shard's jobs, though it has looked for faults in them.

**The tester of the fix** (a model) got exit 0 from all of 42 audits of a sound ledger under faults, and confirmed the cost. By reading, this check is made at the start, and misses a restore during the audit.
