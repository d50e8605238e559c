# Lists wait for a zone that is stopped on purpose

**Found by** a new operator (a model), who followed the manual.

**How it showed.** A zone was drained and stopped, and `status` passed. `job list`, `lineage show` and `takeover --dry-run` each waited 30 s for it. The first then exited with 3, and the last with 1, though no job was there.

**Cause.** Only `status` knew that a zone can be stopped on purpose.

**Fix.** After 3 s with no stream, these reads ask the zone's peers (`StoppedZones`). If all say that it was emptied and is silent, the read of it ends. `job list` is then whole, unless the sink has a job there. A dry run leaves that standby out, since a closed zone takes no job.

Other calls still wait, since a script may open a zone that it has only just started.

**Test.** `UnknownAnswersTest.aListIsWholeWithoutAZoneThatWasEmptied…`.
