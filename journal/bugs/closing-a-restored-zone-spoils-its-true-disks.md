# closing-a-restored-zone-spoils-its-true-disks

**Found by** the tester of the core in the zones (a model), on real processes.

**How it showed.** A zone on a backup was closed, or logged a newer description by itself. On its true disks it then counted as restored for good.

**Cause.** It still gave out tagged adverts, which peers showed to the true zone.

**Fix.** A restored zone gives a peer only the version and tag that the peer already has. The peer takes such an advert only for a newer roster, which it needs to check Aborts. The zone refuses `policy set`, which the true disks would undo.

**Test.** `MistakenRestoreTest.closingItDoesNotSpoilItsTrueDisks`.

**Cost.** Each of a restored zone's answers to a ping has an advert.

**Turned down.** A new field for the roster alone would be ignored by peers of 0.4.0, whose moves would then never end.

No tester has tried the fix yet.
