# retired-keys-forge-a-verdict

**Found by** reading the records (a model), and shown in the simulator.

**How it showed.** With a receiver's retired keys, a move's sender could have the sink take an Admit or an Abort that the receiver never wrote.

**Cause.** Z5 took any verdict under an older roster.

**Fix.** From format 6 it takes only an Abort, and only in place of another Abort of the same Seal. So retired keys decide nothing: the present keys have refused the move already.
A receiver that has forgotten the move would never give that other Abort. So when the sink says that such a job is behind, its sender reclaims it once more, and takes the answer to the sink (`ForgottenAborts`).

**Tests.** `RestoredZoneTest.retiredKeysAbortNoMove` failed before the fix. `anOlderRosterCountsOnlyForAnAbortThatItsSenderBrings` and `aJobReturnsThoughItsRestoredReceiverHasChangedItsKeys` check the rest.

**Cost.** Such a job pays only once its receiver has answered again, and its sender must run 0.4.1. If the receiver is lost first, the write-off lists the job. This takes a restore that goes unnoticed, since a forced rotation [waits for the sender](forgotten-hop-under-old-keys.md).

**Turned down.** Judging by dates, which the forgers choose. Taking an old Abort only while the receiver says that it is restored, which would stop the job of a receiver that misses its restore.

A tester (a model) only read the fix, and ran nothing against it.

**Since 0.5.0** the sender does not reclaim again, since [a restored zone signs nothing](../silent-zones.md). That job waits for `zone recover`.
