# Older records died with their zone

**Found by** a tester of upgrades (a model), on real processes, in a federation that it had upgraded from 0.4.1.

**How it showed.** A zone is destroyed, taken over and rebuilt as the manual says. Every payment is right. But each job that the zone had from before the upgrade then lacks a record, so `lineage export` refuses it for good, and `custody audit` fails. That breaks promise 3.

**Cause.** The sink kept a record only if it took it at format 7. Of earlier ones it had the hashes, and nothing handed it the bytes later. A Seal and its verdict survive at the move's other end, but a Create or a Reassign has no other copy.

**Fix.** As a shard reaches format 8, it notes that each zone owes it its history, if it has any bare hash. The zones offer theirs a page at a time, and the shard keeps any record whose hash it has and whose bytes it lacks (`OwedRecords`, `OldRecordOffers`). That also repairs a shard that already had format 7. `status` warns until it is done. [The design](../old-records.md) has the options.

**Cost.** The sink grows by all old records, and by a row of about 40 bytes for each. Each zone sends its whole history once, including the records that the sink has already. Records of a zone that was destroyed before this stay lost, unless another zone has copies.

**Tests.** `UpgradeIT` opens data of format 1, writes off the zone that created every job, and passes `audit`. So did a takeover on real processes, after an upgrade from 0.4.1 by way of 0.5.0.
`TakeoverTest.aJobFromBeforeTheUpgradeKeepsItsLineageWithoutItsZone`, which failed before. `OldRecordsTest` adds format 7, elections, a recovery of the sink half way, a lost zone and a restored one. The seeds no longer excuse a record from before an upgrade, unless its zone is lost.
