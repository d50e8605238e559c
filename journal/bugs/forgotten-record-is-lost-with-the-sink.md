# A record that a zone forgot was lost with the sink

**Found by** a tester (a model) with simulator scripts. No release had it.

**How it showed.** The off-site log's storage was away. A zone wrote a Reassign, and a restore made it forget that. The zone's recovery went on from the sink's copy. The sink was then destroyed before it had shipped that record. The job never paid again, and another `zone recover` never ended.

**Cause.** The zone had built on a record that now existed nowhere. So the recovered sink could never judge the zone's later records.

**Fix.** A zone's recovery reads heads only once they are shipped, as a takeover does. So `zone recover` waits while the log is away, and says that it waits for the sink.

**Tests.** `RecoveredSinkTest.aJobPaysThoughTheRecordThatItsZoneForgotIsLostWithTheSink`, whose case of a Reassign failed before the fix, and `aZonesRecoveryWaitsForTheOffsiteLogAndSaysSo`.

## With an older copy of the log

Waiting for the log is not enough if the sink is later recovered from an older copy of it. So a zone's recovery also fetches its own forgotten records of each job that it keeps, and signs them again (`restore.ForgottenRecords`). It then brings them to a recovered sink like any others.
`ImportedPaymentsTest.aZoneSignsAgainTheForgottenRecordsThatItsRecoveryBuildsOn` failed before that.

## When nobody has the record

A zone fetches at most a job's last 256 records, and none that is archived or that a roster signed which it has forgotten. A log that lacked such a record stopped that job for good, since the sink could neither take nor refuse what followed.
Now [another `zone recover` goes back to the sink's head](branch-after-a-lost-record-never-ends.md). `ImportedPaymentsTest.aJobWhoseForgottenRecordIsTooOldForThatGoesOnFromTheSinksHead` shows that.

One case needs an operator. A zone has forgotten an Admit, and the old sink has refused the sender's Return. The new sink takes that Return, but the job stays disputed in the sender. Declare the **sender** restored, and recover it. `RecoveredSinkTest.aSenderWhoseRefusedReturnTheNewSinkTakesPaysOnceItIsRecovered` shows that.

**No money moves twice with a whole log.** Every step after the lost record was unshipped too, so no reader or database got it. In each test, a reader checks that it gets every step once.
A lost step is listed in doubt if a zone that holds the job in the new chain reports it. The others are paid as new.
