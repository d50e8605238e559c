# slew-back-delays-every-step

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The sink's clocks were slewed back by 5 s, and every schedule became 5 s later for good. `status` passed. Stepping them back by as much delayed nothing.

**Cause.** The shard's count goes by the slower of the raw clock and the slewed one. Before that rule, each replica's origin followed its wall clock a second at a time, with the same result.

**Why it stays.** [Fast oscillators that NTP corrects](fast-oscillators-pay-early.md) give the same readings, and counting the time would then pay early without limit.

**Test.** `LostCountTest.slewingTheClocksBackDelaysNoStep` is expected to fail. A slew of 8 s makes its step 8 s late.
