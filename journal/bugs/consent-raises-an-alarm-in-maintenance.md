# consent-raises-an-alarm-in-maintenance

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** A zone that had consented to a takeover was drained and stopped. Three minutes later `status` failed, and said that its standbys were taking over its jobs.

**Cause.** Silence began an absence whether or not the zone had any job.

**Fix.** The shard first looks for a job that waits for the zone, and looks again every 10 s.

**Not chosen.** Hiding the absence in `status`. The sink's own metrics raise the alert, and it does not know that a zone was emptied.

**Test.** `LastChanceTest.aZoneThatHasConsented…`, which fails without the fix.

**Cost.** One search of the shard's jobs for each such zone. Later ones skip what the first has read, unless a job of that zone has changed.
