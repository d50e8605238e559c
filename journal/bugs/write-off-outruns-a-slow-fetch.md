# write-off-outruns-a-slow-fetch

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** A standby was fetching three states at 2 Mbit/s. The write-off became final after 10 s, and stranded them.

**Cause.** A round never heard how its fetches ended.

**Fix.** A job without a state has a [final no](../a-final-no.md) only once `MissingStates` has heard one from every zone. Recoveries use the same class.

**Test.** `LastChanceTest.aStateThatIsSlowToCome…`, which fails without the fix.

**Cost.** The write-off takes as long as the fetch.
