# A drain omits a job that was taken over

**Open.** It was found too late for a fix or a test in CI.

**Found by** [the check of release 0.4.0](../promises/release-0.4.0.md), in both of its large trials. Three drains omitted six jobs.

**What happens.** A drain by label, or an undo, seals a job to z01. That zone admits it, and is cut off before the sender hears so. After the order, the sender takes the job over.
The drain then ends, and has neither counted the job as moved nor named it as left. The job pays in the zone that it was to leave. One undo finished with `total` 4, `moved` 0 and `left` 0.

No payment or lineage was wrong. A drain of a whole zone closes that zone, which should then take nothing over. That was not tried.

**Likely cause.** `Drain` passes over a job that is `TAKEN_OVER`, as if it had gone to another zone.

**What to do.** After a takeover, list the jobs of each zone that was draining to the absent one. Move any that should have left.

**Test.** `drains_count_exactly` in that check, with `--bulk 10500 --script cut_zone`.
