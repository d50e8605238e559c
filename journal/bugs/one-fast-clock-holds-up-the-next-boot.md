# One fast wall clock held up the next boot

**Found by** a seed of `RecoverySeedsTest`, with two recoveries 2.6 s apart.

**How it showed.** Every machine of a shard booted, one with its wall clock hours ahead. The shard went on at the right time. It then booted again before its zones had shown that they knew that time. It now paid nothing until `clocks accept`, though most of its clocks and every zone's were right.

**Cause.** A wall clock that leaps is [charged to the zones](untold-zones-confirm-lost-time.md), unless another machine's two clocks have kept step. After a boot no machine has a count yet, so none could show that.

**Fix.** As an outage ends, wall clocks that mostly agree with the new count show the same. So one wrong clock counts for nothing, as at any other time.

**Test.** `LostCountTest.oneFastWallClockAtABootDoesNotHoldUpTheNextBoot` failed before the fix.
