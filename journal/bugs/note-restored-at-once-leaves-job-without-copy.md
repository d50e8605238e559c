# note-restored-at-once-leaves-job-without-copy

**Found by** the random simulator, with seed 772265 at 040530bb. No release had it.

**How it showed.** A zone cleared its note, and named the same standby 400 ms later. A waiting job then had no copy until it next changed.

**Cause.** The holder looks at every job again when its choice of standbys changes. It compared those choices twice a second, but looked at single jobs on every tick. So it withdrew a copy under a note that it never compared, and saw no change afterwards.

**Fix.** It compares the choices on every tick, before it looks at any job. That covers a brief absence too. The added work is a few look-ups for each standby, and was not measured.

**Test.** `StandbyCopiesTest.aCopyIsMadeAgainIfTheNoteIsClearedAndRestoredAtOnce`, which failed before the fix.
