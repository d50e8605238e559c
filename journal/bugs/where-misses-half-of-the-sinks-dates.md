# `lineage where` misses half of the conflicts with the sink's dates

**Found by** the tester of the tools (a model), and shown on real processes of 0.5.0. Rank 3.

**How it shows.** z01's clock is ten minutes behind. A job is created there, pays, and moves to z02. Asked about a moment at which it paid in z01, `lineage where` says "in transit", with exit 0. It says the same of five minutes before the job existed. The manual promises exit 3 if the sink's date for a Create or Retire differs by over a minute.

**Cause.** `Lifetime.widen` uses the sink's date only if that makes the job's life longer. So a Create that is dated too early never conflicts in `Lineage.knownDuring`. By reading, nor does a Retire that is dated too late.

**Fix.** A record that is dated before its cause shows that a clock was wrong. The cause is the last zone's record, or the sink's reservation. All that its zone wrote in that stay may then be off by as much, up to the next zone's date (`Lifetime.whenWritten`). So it also covers a slow zone that the job only passed through.

Doubting only the time between the Create's two dates was not enough. The Seal was as early as the Create, so the job still seemed to be in transit while it paid.

**Tests.** `NoWithoutProofTest.aCreateThatIsDatedTooEarly…`, and the three that follow it.

**Cost.** More exits with 3, but only where dates run back by over a minute.
