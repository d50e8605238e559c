# unlisted-job-of-a-lost-zone

**Found by** the simulator, in 1 of 20,000 seeds (914349 at 9aca68e5).

**How it shows.** A zone is cut off from the sink. It creates a job, changes its keys, and sends the job to another zone. It is then written off. The job has never paid, and never does. It is missing from the write-off's list, and the second zone shows it as waiting for the sink for ever. `job retire` gets no answer.

**Cause.** The second zone brought the Create and the Seal, signed under a roster that the sink never got. So the sink dropped them. The job had no head, and only a job with a head could be stranded or listed. The answer was always `BEHIND`.

**Fix.** The rule in [forgotten-hop-under-old-keys](forgotten-hop-under-old-keys.md) covers newer rosters too, so the job pays on. If the sink still cannot take the Create, as when those keys are revoked, it answers `STRANDED` for an id that a written-off zone reserved. Such a job is on no list, since no caller heard that it was created.

**Tests.** `WriteOffStagesTest.aJobGoesOnThoughItLeftUnderKeysThatTheSinkNeverHeardOf` and `aJobWhoseCreateTheSinkCanNeverTakeIsStranded`. Both failed before the fix. The seed failed just before it, and passed just after.
