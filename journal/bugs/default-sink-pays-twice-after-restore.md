# A sink with no settings pays twice after a restore

**Found by** the tester of the sink's known leads (a model), on real processes.

**How it showed.** Every site was restored from a backup. A reader got 87 of 94 steps twice, and `status` was well before and after.

**Cause.** Such a sink had no off-site log, and nothing asked for one. Restoring every site gives the same bytes as restarting every site, so no rule inside can tell them apart.

**Fix.** A shard of format 6 resumes only once it has begun a log, or a replica has `offsite=none`. An older shard pays on, but fails `status` with `no_offsite_log`, and refuses `finalize`. [The design](../what-a-log-proves.md) has the reasons.

**Test.** `GateTest.aShardWithNoOffsiteLogServesOnly…` fails without the fix, and `anOlderShardWithNoOffsiteLog…` covers the upgrade. The seeds catch the planted `sink-serves-with-no-log`.

**Cost.** A new sink needs shared storage, or a typed waiver. `custody up` gives a local cluster from before 0.4.0 that waiver by itself.

**The tester of the fix.** The tester of the sink's fixes (a model) saw `status` advise `offsite=none` at a shard of format 4 whose storage was only unmounted. It no longer does (`ShipperTest.anOlderShardWhoseFirstLog…`).
