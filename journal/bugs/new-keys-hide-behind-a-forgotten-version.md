# new-keys-hide-behind-a-forgotten-version

**Found by** seed 5001 of the simulator, with standbys forced on. The sink's restore in that seed played no part.

**How it showed.** z1 was restored from a backup, and rotated its keys. It aborted 15 moves from z3 under the new keys. z3 never learned those keys, so it could not check the Aborts, and the jobs stayed sealed for ever.

**Cause.** A zone sent its advert only to a peer that had another version of it. A version is the wall clock's time, or one more than the last if that is higher. z1's clock had once been seven hours ahead, so each change only added one. The backup lacked one change, and the rotation got that change's version.

**Fix.** A ping also says which roster the caller has. The peer sends its advert if its own roster is newer. A roster's version comes from the operator, so no restore can repeat it.

**What remains.** A policy that a restored zone sets can still have a version that peers ignore. That does no harm while the zone counts as restored, since it takes no job.

**Test.** `RestoredZoneTest.peersLearnNewKeysThatHaveTheVersionOfAForgottenChange`, which failed before the fix.
