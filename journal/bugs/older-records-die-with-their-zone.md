# Older records die with their zone

**Open. Found by** a tester (a model), on real processes, in a federation that it had upgraded from 0.4.1.

**How it shows.** A zone is destroyed, taken over and rebuilt as the manual says. Every payment is right. But all 31 jobs that the zone had from before the upgrade then lack a record, so `lineage export` refuses them for good. `custody audit` exits with 3 while the zone is absent, and with 1 once it is rebuilt. It lists at most 1,000 faults, so in a large zone these would hide any others. Jobs that were created after finalizing keep their lineages.

**Cause.** The sink keeps a record only if it takes it at format 7. Of earlier ones it has the hashes. Nothing hands those records to it later, and a standby's copy has none. A Seal and its verdict survive at the move's other end, but a Create or a Reassign has no other copy.

**Why it is open.** The fix is a new rule: each zone sends its earlier records to the sink, which keeps those whose hashes it has. That was found too late to be modelled for this release. A later format can add it, since the hashes are kept for ever. Having the audit excuse such records would only hide the loss.

**Meanwhile,** export the lineages after finalizing. Such an export still verifies after the zone is rebuilt.

**Test.** `TakeoverTest.aJobFromBeforeTheUpgradeKeepsItsLineageWithoutItsZone`.
