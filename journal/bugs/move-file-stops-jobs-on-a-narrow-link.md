# move-file-stops-jobs-on-a-narrow-link

**Found by** the tester of the core (a model), on real processes.

**How it showed.** `move --file` sealed 3,000 jobs of 6 KB at once, before a link of 2 Mbit/s. They stopped for over 98 s.

**Cause.** Requested moves of states up to 8 KiB passed the window, with no limit in bytes, until a call was a second late.

**Fix.** They are limited to 2 MiB, or two windows if that is more. The longest stop is then 24 s. With the 4 MiB of bigger states it was still 43 s.

**Test.** `RunsTest.aBurstOfSmallStatesIsNotSealedFasterThanTheLinkTakesIt`.

**Cost.** Past 2 MiB in flight, which is some 7,000 tiny jobs, a move waits unsealed. On such a link the command runs out of time with most rows unmoved, and must be run again.

No tester has tried it yet.
