# An alarm outlasts the restore that caused it

**Found by** a tester who followed the manual (a model), on real processes.

**How it showed.** A zone was started on a backup, and then got its true disks back. It was sound, but its peer kept an alarm about it. So `status` and `audit` failed until the zone was replaced.

**Cause.** The peer had seen a smaller tree after a larger one, and kept that as proof of a fork. But two such trees can be one history. The peer never asked again.

**Fix.** A peer with an alarm goes on asking, for a proof that the smaller tree is the start of the larger. The alarm ends with that proof. A zone that really signed two histories cannot give one.

**Turned down.** Ending the alarm once the zone's present tree extends the larger one would let a liar show a false tree and then clear the alarm.

**Tests.** `RestoredZoneTest.itsPeersThenEndTheirAlarms` failed before. `anAlarmStaysIfTheZoneSignedAnotherHistory` guards the other side.
