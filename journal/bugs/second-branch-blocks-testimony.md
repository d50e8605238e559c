# second-branch-blocks-testimony

**Found by** the fixer of links (a model), with the simulator's seed 1987, and by the lead with seed 3972. It was never released: it came with the fix of [displaced-seal-hears-done](displaced-seal-hears-done.md).

**How it showed.** After a cold start of the sink, one zone's jobs never paid again. No zone had lied or been restored.

**Cause.** A job had left that zone and come back before the sink confirmed its leaving, so its unconfirmed records had a gap and counted as two branches. The zone sent the second only once the first was confirmed. But a sink that awaits a zone confirms nothing until the zone has offered all of its records (R14).

**Fix.** While the sink inquires, each later branch is sent by itself once the one before it has been judged. Its answer confirms nothing. A new inquiry begins again from the first.

**Turned down.** Counting the job as offered after its first branch: the epochs that a later one ends might then reopen at a restored sink. Sending all the branches in one call: the sink stops at the first record that it refuses.

**Test.** `RestoredSinkTest.aZoneWhoseJobCameBackUnconfirmedIsHeardAfterAColdStart` failed before the fix. Both seeds pass with it, and so do 4,000 seeds.

**Cost.** A round trip for each further branch, before that zone pays again.
