# A revocation breaks the lineages that a recovered zone forgot

**Found by** a tester (a model), on real processes. It showed once with a revocation before the restore, and once with one after the recovery. The audit passed just before the latter.

**How it shows.** A zone seals a job, is restored from before that, and is recovered. A key that signed that Seal is revoked. `custody lineage show` then calls the job's lineage broken, and `custody audit` fails with `z01 wrote it and no longer has it`. That breaks promise 3. The job pays on, and `status` passes.

**Cause.** A sound zone certifies its whole tree again with its new keys, so a revocation costs it nothing. A recovery signs again only the forgotten records that the zone builds on. For a job that had left, the only copy is the sink's, under the old keys.

**Not fixed.** A recovery could sign again every record of the zone that the sink has. That would help only if the revocation came later, and the sink would have to list those records.

**Test.** None yet.
