# `lineage where` misses half of the conflicts with the sink's dates

**Open.** Found by the tester of the tools (a model), and shown on real processes of 0.5.0. Rank 3.

**How it shows.** z01's clock is ten minutes behind. A job is created there, pays, and moves to z02. Asked about a moment at which it paid in z01, `lineage where` says "in transit", with exit 0. It says the same of five minutes before the job existed. The manual promises exit 3 if the sink's date for a Create or Retire differs by over a minute.

**Cause.** `Lifetime.widen` uses the sink's date only if that makes the job's life longer. So a Create that is dated too early never conflicts in `Lineage.knownDuring`. By reading, nor does a Retire that is dated too late.

**Left to try.** No fix has been tried. For `where`, treat a difference either way as a conflict, for the time between the two dates.

**Test.** `NoWithoutProofTest.aCreateThatIsDatedTooEarly…` is marked as a known bug.
