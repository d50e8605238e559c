# copies-fill-the-standbys-disks

**Found by** a reviewer (a model) who looked for a drain's mistake elsewhere, and shown on real processes. Rank 2.

**How it showed.** One zone's operator named another zone as its standby. All three of that zone's replicas exited with full disks 20 s later.

**Cause.** `CopyLog` checked no room at all.

**Fix.** It stores only the copies that [fit](../room.md), whether a holder sent them or the zone fetched them. The holder hears that the standby "is short of disk", shows that, and uses its other standbys. A copy that replaces another may use half of the margin, so protected jobs stay current.

**Test.** `SmallDisksTest.aStandbyStoresTheCopiesThatFitSaysWhyNoMoreAndTakesThoseOver`.

**Cost.** Jobs whose copies do not fit are unprotected, and `status` says so.
