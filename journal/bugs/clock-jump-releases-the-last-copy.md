# clock-jump-releases-the-last-copy

**Found by** the random simulator's `LAST_COPY_KEPT`, in one of 1,600 seeds with standbys. No release had it.

**How it showed.** Five seconds after an Admit, the holder told the sender to erase its state. The job had no other copy yet.

**Cause.** A holder gives up on a copy after two minutes by its monotonic clock. That clock had jumped, as it does for a process that was frozen.

**Fix.** The leader counts its own ticks, so only time in which it could work counts.

**Test.** `StandbyCopiesTest.aJumpOfTheHoldersClockDoesNotUseUpThoseMinutes`.
