# ntp-slews-the-count

**Found by** the review of 0.4.0 (a model), by reading clock_gettime(2).

**How it showed.** In a unit test, clocks that NTP slewed by a twelfth paid steps a twelfth of their delay early. Nothing reported it, since the wall clock and the count agreed. No real clock was slewed: that would affect the whole machine.

**Cause.** Linux slews `CLOCK_MONOTONIC`, which `System.nanoTime` reads, together with the wall clock.

**Fix.** Each reading also says how far that clock is from `CLOCK_MONOTONIC_RAW`, which NTP cannot touch. Of what NTP adds, 500 parts in a million count as the correction of an oscillator. The rest only moves the date, like any jump. The shard notes the difference with each origin, so a restart forgets nothing. It does so again each minute, so that a clock cannot save up its allowance. Zones count in the same way.

**Turned down.** Counting on the raw clock alone. An oscillator that is 20 parts in a million out would move every schedule by 1.7 s a day, in either direction, and stored origins would be void.

**No fix is possible** within those 500 parts. A time server that gains so slowly gives the very readings of a right one that corrects slow oscillators. Distrusting it would make sound machines late every day. The wall clocks are then ahead by as much as the step is early.

**Tests.** `WrongClocksTest.clocksThatNtpSpeedsUp…`, `slowOscillatorsThatNtpCorrects…`, `TimeWitnessTest` and `KernelClocksTest`. Seeds have the fault.

**Cost.** [Format 6, in part](unfinalized-shard-pays-early.md), Linux only, and one small entry a minute for each replica.

**The tester of the fix.** A tester (a model) only read the fix, and warned that a raw clock that is over 500 ppm fast would now [pay early](fast-oscillators-pay-early.md).
