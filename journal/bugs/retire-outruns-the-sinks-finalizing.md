# A retirement outruns the sink's finalizing

**Open.** Found by seed 3000076, at 417d4659. Rank 1, and narrow.

**How it shows.** The sink is finalized from format 6 to 8. A job is retired 61 ms later, with no pause, and its caller is told so before the off-site log has the Retire.

**Cause.** By the trace, the zone still takes the shard for one of format 6, which cannot be recovered, and so does not wait. That is not confirmed.

**Test.** `FailingSeedsTest.aRetirementWaitsForTheLog…` is marked as a known bug.
