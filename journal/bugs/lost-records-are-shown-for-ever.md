# lost-records-are-shown-for-ever

**Found by** the simulator, in seeds 8344467, 8378425, 8384091 and 8437236, of about 140,000. Each fails both before and after [rule Z7 was narrowed](signing-again-lets-retired-keys-take-jobs.md).

**How it shows.** A zone is restored just after it wrote some of a job's records, and then changes its keys. The lost records are shown hundreds of times, but the job does not pay, or its moves get no answer.

**Cause.** Not proved. In three seeds the job had come back to the restored zone before that noticed its restore. [Rule Z7](forgotten-hop-under-old-keys.md) signs nothing again for a job that the zone holds.

**Fix.** `zone recover`. While it searches, the sink takes the zone's records under retired keys from the zones that rely on them (Z5). Until then the job stops, and the manual says so.

**Tests.** `RotationTest.aJobThatCameBackToTheSnapshotPaysOnceThatIsRecovered` and `soDoesOneThatTheSnapshotSealedTwice`. They were written from the account above, since those seeds now play other runs.
