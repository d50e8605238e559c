# Steps with many effects exhausted a nearly empty worker

**Found by:** the tester of payments (a model).

**How it showed:** 2,100 steps of 1,000 effects fell due together, and 26 paid.

**Cause:** A window let 2,048 steps begin at 1 KiB each. Their results were charged only afterwards, and by their encoded size, a sixth of their size in the heap.

**Fix:** Results are charged by their size in the heap. A step that finds its window full of results is put back before it begins, and threads stop while 4 MiB of results are uncounted (`Results`). Slow steps had a like fault, since they left their window and so any number of big states could be in work: those now share an eighth of the room.

**Test:** `WorkerLimitsTest.stepsWithManyEffectsAreComputedOnlyAsFastAsTheSinkTakesThem` and `slowStepsWithBigStatesDoNotAllBeginAtOnce`. Both failed before.

**Cost:** Hung steps with states of over about 350 KB can fill that eighth, and then hold up their kind until they time out.
