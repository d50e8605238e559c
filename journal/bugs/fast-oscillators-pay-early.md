# fast-oscillators-pay-early

**Found by** the tester of [the fix for slewing](ntp-slews-the-count.md) (a model), by reading. No release had it.

**How it showed.** In a unit test, oscillators ran 1% fast, and NTP kept the clocks right. A delay of an hour ended 33 s early.

**Cause.** The shard took whatever NTP did beyond 500 parts in a million for a setting of the clock, and undid it, in either direction.

**Fix.** It undoes only what NTP adds. So the count goes by the slower of the raw clock and the slewed one. What NTP takes away is noted as [time that the zones have yet to be told of](untold-zones-confirm-lost-time.md).

**Tests.** `WrongClocksTest.fastOscillatorsThatNtpCorrects…`, `LostCountTest.zonesThatWereCutOffWhileNtpSlowed…` and `TimeWitnessTest`. `recount.cc` breaks without `SlowerClock` or `UntoldSlew`. Seeds now slew both ways.

**Cost.** If NTP slews most of a shard's clocks back, every schedule becomes later by that much, as in 0.4.0. The tester of the core (a model) reported that as slew-back-delays-every-step, on real processes. It happened before this fix too, since each origin followed its wall clock a second at a time.
No rule can avoid both. Sound oscillators whose clocks NTP slews back give the very readings of fast oscillators that NTP corrects, and the zones may have either fault too. One run needs the time counted, and in the other that pays early without limit. Stepping a clock back delays nothing.

**The tester of the fix.** No tester has tried it yet.
