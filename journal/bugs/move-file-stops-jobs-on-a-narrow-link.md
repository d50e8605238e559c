# move-file-stops-jobs-on-a-narrow-link

**Found by** the tester of the core (a model), on real processes.

**How it showed.** `move --file` sealed 3,000 jobs of 6 KB at once, before a link of 2 Mbit/s. They stopped for over 98 s.

**Cause.** Requested moves of states up to 8 KiB passed the window, with no limit in bytes, until a call was a second late.

**Fix.** They have the limit that bigger states had: 4 MiB, or four windows if that is more.

**Test.** `RunsTest.aBurstOfSmallStatesIsNotSealedFasterThanTheLinkTakesIt`.

**Cost.** Past 4 MiB in flight, which is some 14,000 tiny jobs, a move waits unsealed. The first 4 MiB still take 17 s at 2 Mbit/s.

No tester has tried it yet.
