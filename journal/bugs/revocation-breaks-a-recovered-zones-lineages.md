# A revocation broke the lineages that a recovered zone forgot

**Found by** a tester (a model), on real processes. It showed once with a revocation before the restore, and once with one after the recovery. No release had it.

**How it showed.** A zone sealed a job, was restored from before that, and was recovered. A key that signed that Seal was revoked. `custody lineage show` then called the job's lineage broken, and `custody audit` failed with `z01 wrote it and no longer has it`. That broke promise 3.

**Cause.** A sound zone certifies its whole tree again with its new keys. For a job that had left, the only copy of a forgotten record is the sink's, under the old keys.

**Fix.** Such a record [counts because the sink took it](../revoked-keys.md), and the commands say so.

**Tests.** `NoWithoutProofTest.aRecordThatARecoveredZoneForgot…` and `revokedKeysCertifyNothingElse`, the end of `RecoveredZoneIT`, and `ExportIT.acceptARevokedKeyOnly…` for both verifiers.
