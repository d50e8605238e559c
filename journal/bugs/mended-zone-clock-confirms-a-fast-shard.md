# A zone's mended clock confirmed a shard's fast ones

**Found by** seed 1104387. 0.4.1 has the same code.

**How it showed.** A shard's clocks were set 2.2 s ahead, and it was destroyed before its off-site log had that. The only zone that answered had a new leader, whose clock was right. The old leader's had been a day slow. After the recovery, steps were paid 2.2 s early. Up to 10 s was possible.

**Cause.** The shard takes a zone's wall clock that has gained, and now agrees with its own within 10 s, for one that was slow before. It then let that zone confirm all of its own time, though the zone's clock showed less.

**Fix.** Such a clock confirms no later date than it now shows.
The protocol's limits already allow an early step when the shard's clocks and the zones' both gain, so we could have excused the seed. But the shard had the better reading in hand. The cost is that steps can be up to 10 s later, if the zone's new clock is the one that is a little slow.

This is in no model. **Test.** `LostCountTest.aBlackoutThatSetsAZonesSlowClockRightNeedsNobody`.
