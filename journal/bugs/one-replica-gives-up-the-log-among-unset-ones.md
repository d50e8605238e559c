# One replica gives the log up among others that have no setting

**Found by** the tester of the sink (a model), by reading.

**How it showed.** A leader with `offsite=none` gave the log up if the others only left the setting out. The manual says that every replica must have `none`.

**Cause.** A replica told the leader only whether it named a directory.

**Fix.** It also tells whether it has `none`, and every replica must.

**Test.** `ShipperTest.oneReplicaCannotGiveTheLogUp…` fails without the fix.

**Cost.** A replica of 0.4.0 does not say so. Under a leader of this release, a log can therefore be given up only once every replica is upgraded and up. A new log needs neither.

**The tester of the fix.** The tester of the sink's fixes (a model) read that the first version counted only the replicas that had answered, so two of three sufficed. `norCanTwoWhileTheThirdIsSilent` now covers that.
