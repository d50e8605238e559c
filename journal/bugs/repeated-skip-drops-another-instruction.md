# A repeated skip drops another instruction

**Found by** a tester (a model).

**How it showed.** With the storage away, an operator skipped a bad instruction by the number that `job history` showed. A recovery gave that number to a sound instruction, and the same skip removed it.

**Cause.** The history showed an unshipped instruction, and the sink took a skip of it.

**Fix.** A history shows only what is shipped, and a shipped number never changes. While the log fails, the sink refuses a skip in a job that has unshipped changes, and the client does not repeat it. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.anInstructionThatTheLogLacksIsNeitherShownNorSkipped`.

**Cost.** Such a skip needs a working log.
