# disputed-move-is-made-on-a-repeat

**Found by** the simulator. It was not shown on real processes.

**How it showed.** A move heard `DISPUTED`, since a restored zone had forked the job's chain. The true branch then came to the same zone, at the same epoch. A repeat of the request moved the job, and heard `DONE`. If the true branch was stranded there, it heard `STRANDED`.

**Cause.** A sealed move's outcome was worked out from the job's row, which the true branch replaces.

**Fix.** The zone logs that outcome before it answers, as it logs a refusal, and every repeat finds it there. The entry is one that every release applies in the same way.

**Test.** Both tests of `DisputedMoveTest` failed before the fix.

**Cost.** One more commit and one small row for each disputed move.

**Turned down.** Comparing a request with the job's refused Seals mends only the first form, since the row does not say why a Seal was refused.

No tester has tried the fix yet.
