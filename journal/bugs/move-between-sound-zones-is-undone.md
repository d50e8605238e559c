# A recovery undoes a move between two sound zones

**Found by** the tester of lost zones (a model).

**How it showed.** With the storage away, a job got a new worker in z01, and moved to z02 and then z03. The sink and z01 were destroyed. The job then paid in z01's standby, and the done move from z02 to z03 was a false branch.

**Cause.** A record stopped travelling with Seals once the sink had confirmed it, shipped or not. Only z01 had the Reassign, so no later record fitted the recovered head.

**Fix.** Probes tell a zone below which leaf its records are shipped (`ShippedLeaves`). Later ones travel with the job's Seal (`RecordsBeforeSeal`), and the receiver offers them to a recovery. No move waits.

| Option | Why not |
| --- | --- |
| Keep a record unconfirmed until it is shipped | Moves would wait for the log |
| Carry every record that may be unshipped | A job that moves twice a second would carry its last 18 records for ever, since each hop dates them anew |
| **Carry the stay's Create, Reassigns and Returns. Add its arrival, and what came with that, only while the log is a second behind** | Chosen. The zone that the job came from has the arrival too |

**Tests.** `UnshippedFactsTest.aMoveBetweenSoundZonesOutlastsTheSinkAndAZoneThatTheJobHadLeft`, `aJobThatTouredWhileTheLogWasBehindOutlastsAllTheZonesThatItHadLeft` and `noRecordThatIsShippedTravelsWithASeal`, and the planted `unshipped-records-stay-behind`.

**Cost.** Nothing for a job whose last record is over a second old. A new leader knows nothing to be shipped until the log has caught up once, so if it is elected while the storage is away, every Seal carries its job's recent records.

**What is left.** A record is still lost if every zone that has it is lost with the sink. That needs two lost zones, and a job that left one for the other and went on within two seconds of the log's failing. It also happens to a job that gets over 16 records in one stay while the log is away.
`UnshippedFactsTest.soDoesOneThatMovedTwice…` shows the first. Left to try: send with each carried record the shard's position that confirmed it, so that any zone can tell when it is shipped. No bounded Seal covers the second, since no move may wait for the log.
