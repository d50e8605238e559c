# visits-says-never-for-a-misspelt-label

**Found by** a tester (a model), who followed `docs/auditing.md` before the release.

**How it showed.** A job with the label `customer=acme` had been in z02. `lineage visits --label customer=acmee --zone z02` printed "No such job was there" and exited with 0. The manual says that this means "never".
A second line said "Verified 0 lineages", but a program that reads the rows and the exit code would not see it.

**Cause.** An unknown id was an error, and an unknown label was an empty list.

**Fix.** A label that no job has is now an error too, with the same exit code.

**Also.** A job that was named twice had each visit listed twice. It is now read once.

**Test.** `LineageIT.saysWhichJobsWereEverInSomeZonesThoughTheyHaveEnded` and `aJobThatIsNamedTwiceHasEachVisitListedOnce`. Both failed before the fix.
