# An idle shard does not notice that its log is gone

**Found by** the tester of the sink (a model), who followed the manual's steps for getting room back while no job was paying. `status` went on showing the old log's backup, which is the manual's signal to delete the old log.
The new log had only its header until the next payment. An unmounted storage would have gone unnoticed for as long.

**Cause.** The leader touched the storage only to ship.

**Fix.** After 2 s with nothing to ship, the leader checks that the log's last file is there. If it is not, the leader starts over, as after any failure. The check writes nothing.

**Test.** `ShipperTest.anIdleShardNoticesThatItsLogIsGoneAndBeginsTheNext`, which failed before.
