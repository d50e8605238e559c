# forgotten-hop-under-old-keys

**Found by** the simulator, in 1 of 20,000 seeds (912057 at 9aca68e5).

**How it shows.** A job goes from z1 to z2 and back before the sink has either hop. z2 is restored to before its Admit and its Seal, and changes its keys. The job is in z1, which is sound, and never pays again. No step is paid twice.

**Cause.** z1 had the only copies of z2's two records, under z2's older roster. The sink took such a record only if it was a verdict, and z1 sent older rosters only beside a Return. So the head stayed at z1's first Seal, and every answer was `BEHIND`.

**Fix.** The sink had two rules for a record whose zone cannot speak for it: one for older rosters, and one for lost zones. `OfferedRecords` now has one. Such a record counts under any unrevoked roster that its zone's root key signed, if a second zone relies on it. A zone no longer guesses when the sink needs rosters. It sends them with every repeat of an advance, so an ordinary move carries none.

**What it costs.** A thief of most of a zone's retired keys, helped by a second zone, could already forge a verdict. They can now forge a Seal to that second zone too, until the keys are revoked. The manual says so. A narrower rule was considered, by which an older roster never takes a job from its confirmed holder. It would stop a job whose holder forgot both its confirmed Admit and its Seal. The sink cannot tell that case from the theft.

**Narrowed after review.** That cost took back a released promise, that a rotation makes old keys useless. The zone itself can tell the two cases apart, so it now says in each probe whether it was restored. An older roster counts for a Seal only then, or if the zone is declared lost. `retiredKeysAndASecondZoneCannotTakeAJobFromASoundZone` failed until then.
That broke the first fix's test, whose zone rotates its keys before it hears from anyone, and so never noticed its restore. A leader now believes the keys that it began with, in each site's first word. If an election also falls before that word, the job waits until the zone is recovered or written off.

**Tests.** `RestoredZoneTest.aJobPaysThoughAZoneOnItsWayForgotItAndChangedKeys`, which failed before the fix. The seed failed just before it, and passed just after.
