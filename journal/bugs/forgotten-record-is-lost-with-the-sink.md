# A record that a zone forgot was lost with the sink

**Found by** a tester (a model) with simulator scripts. No release had it.

**How it showed.** The off-site log's storage was away. A zone wrote a Reassign, and a restore made it forget that. The zone's recovery went on from the sink's copy. The sink was then destroyed before it had shipped that record. The job never paid again, and another `zone recover` never ended.

**Cause.** The zone had built on a record that now existed nowhere. So the recovered sink could never judge the zone's later records.

**Fix.** A zone's recovery reads heads only once they are shipped, as a takeover does. So `zone recover` waits while the log is away, and says that it waits for the sink.

**Tests.** `RecoveredSinkTest.aJobPaysThoughTheRecordThatItsZoneForgotIsLostWithTheSink`, whose case of a Reassign failed before the fix, and `aZonesRecoveryWaitsForTheOffsiteLogAndSaysSo`.

## What is left

A forgotten record can still be lost with the sink. In the last three rows a zone has built on it, which now needs a recovery from an older copy of the log.

| The forgotten record | After the sink's recovery | What makes the job pay again |
| --- | --- | --- |
| An Admit, and the sender has heard no verdict | The sink takes the restored zone's Abort, and the job returns | Nothing is needed |
| An Admit, and the old sink has refused the sender's Return | The new sink takes that Return, but the job stays disputed in the sender | Declare the **sender** restored, and recover it |
| The same, and the receiver has resumed the job | The job becomes disputed in the receiver | The same |
| A Seal, whose sender has finished its recovery | The sink does not believe the receiver's copy, since the sender has new keys | Declare the sender restored, and recover it again |
| A Reassign, from which the zone's recovery went on | `status` reports `records_unconfirmed` | **Nothing.** Drain the zone, write it off, and create the job again. That way out was not tried |

`RecoveredSinkTest` has the first four rows. For the third and fourth it lets zones read unshipped heads, in place of an older copy of the log.

**No money moves twice with a whole log.** Every step after the lost record was unshipped too, so no reader or database got it. In each test, a reader checks that it gets every step once.
A lost step is listed in doubt if a zone that holds the job in the new chain reports it. The others are paid as new.
