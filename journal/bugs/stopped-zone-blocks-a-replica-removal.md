# A stopped zone blocks the removal of several replicas

**Found by** the tester of the core (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** z02 is drained and stopped. The sink moves to three new machines, with `replica add` and then `replica remove sink 1 2 3`. That exits with 3, and says only that the change is not in force at z02. In fact nothing was removed anywhere, and the sink has six voters. An operator who then stops the old three stops every job. Removing one replica at a time works.

**Cause.** `SiteChange.remove` first applies an empty removal, and then one for each serving replica. Each ends in `tellOthers`, which throws if any site is down. `Announcement.to` words that as if the whole change had been made.

**Fix.** The steps before the last go on past zones that do not answer, and only the last fails for them. The sink must still hear each step. Every failure of the command now says which of the replicas the site still counts on.

**Test.** `KilledChangesTest.aStoppedZoneHoldsUpNoRemoval`.

**Cost.** The command waits for its timeout twice.
