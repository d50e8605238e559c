# write-off-trusts-a-withdrawn-report

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** The only state of a job was in a zone that was absent too. That zone reached the sink before it reached the standby, and the write-off stranded the job.

**Cause.** The standby did not wait for an absent zone, and the shard ignored the empty report that withdrew its first.

**Fix.** A fetch ends in a [final no](../a-final-no.md) only once every zone that is not lost has answered. Each probe replaces its zone's report, and an absence's end changes the stamp.

**Test.** `LastChanceTest.aZoneThatWasAbsentIsStillAsked…`, which fails without the fix.

**Cost.** None, since the write-off waited for that zone's records anyway.
