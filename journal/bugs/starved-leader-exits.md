# A starved leader exits

**Found by** `LostZoneDrillIT`, in a full run on a machine with ten times more work than cores. Rank 2. By reading, 0.5.0 has it too.

**How it showed.** A zone's leader exited with `Stopping: 465 > 400`, from `Math.clamp` in `Gathering`. The drill's promises held.

**Cause.** `StallMeter` reads the clock, and then the kernel's count of time spent waiting for a core. A thread that loses its core between the two gets a share of waiting far above 1. `Gathering` multiplied it into a least gap that was above its greatest.

**Fix.** The meter gives shares from 0 to 1, for all who use them.

**Test.** `StallMeterTest.aWaitThatBeganAfterTheClockWasRead…`.

**Cost.** None.
