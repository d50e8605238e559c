# signing-again-lets-retired-keys-take-jobs

**Found by** the fixer of restored zones (a model), by reading, and shown in the simulator. [Rule Z7](forgotten-hop-under-old-keys.md) caused it, and no release had it.

**How it showed.** A thief has a zone's retired keys and one replica's data, as old backups of its machines hold, and the help of any other zone. The thief could have the zone sign an Admit of a third zone's move, or a Seal of any job that it held. The helping zone could then pay that job's steps. In 0.4.0 that thief could only make the zone take itself for restored, or forge a verdict with the help of that move's own sender.

**Cause.** The data has the key for tags, so a tag proves nothing against this thief. The zone checked only that it did not hold the job of a bundle's first record, and then signed them all.

**Fix.** `LostRecords` takes one job's records at a time. It signs none while it holds the job or has an open move of it, and none in place of its own unconfirmed record. It takes a verdict only from the move's sender. If another zone shows one, it asks the sender for its copy. Nothing is logged or applied differently.

**What the thief can still do.** It can make the zone take itself for restored. With the help of a move's sender it can forge that move's verdict, and the records after it. That sender could misuse the job anyway, and 0.4.0 let it forge the verdict without the data.

**Tests.** Four of the five cases of `RetiredKeysTest` failed before the fix. `RotationTest.evenIfTheJobWentOnToAThirdZone` checks that a true hop is still signed.

**Cost.** A forgotten hop waits for its sender too, which must run 0.4.1. If the backup has an open move that was then aborted, the lost Return is not signed again, so [that job stops](restored-senders-aborted-move-hangs.md). No rule can avoid that: a sound zone that has yet to hear the Abort has the same disks, and the thief can show it the same records.

No tester has tried the fix.

**Since 0.5.0** rule Z7 is gone, since [a restored zone signs nothing](../silent-zones.md). The thief can forge nothing outside a recovery.
