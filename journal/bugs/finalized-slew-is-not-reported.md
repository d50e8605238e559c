# finalized-slew-is-not-reported

**Found by** the tester of the fixes to the sink (a model).

**How it showed.** NTP slews a shard's clocks back, and `status` reports that in `uncounted_ms`. The figure vanished once both followers had restarted, though the leader stayed.

**Cause.** The leader kept each slew under a process's id, and added up only those of the running processes.

**Fix.** The leader keeps one total, which never falls. It is not logged, since `status` would then report every slew of the shard's life for ever.

**Test.** `LostCountTest.itSaysSoStillOnceItsFollowersHaveRestarted`.
