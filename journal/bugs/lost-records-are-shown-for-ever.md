# lost-records-are-shown-for-ever

**Found by** the simulator, in seeds 8344467, 8378425, 8384091 and 8437236, of about 140,000. Each fails both before and after [rule Z7 was narrowed](signing-again-lets-retired-keys-take-jobs.md).

**How it shows.** A zone is restored just after it wrote some of a job's records, and then changes its keys. The lost records are shown hundreds of times, but the job does not pay, or its moves get no answer.

**Cause.** Not proved. In three seeds the job had come back to the restored zone before that noticed its restore. [Rule Z7](forgotten-hop-under-old-keys.md) signs nothing again for a job that the zone holds.

**Still open.** No fix was tried. A zone could sign again the records that its own head descends from, if that gives a thief of retired keys nothing.

**Tests.** Two cases of `OpenSeedsTest` are expected to fail.
