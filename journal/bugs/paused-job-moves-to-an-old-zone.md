# A paused job can move to a zone that cannot resume it

A tester saw it once, with real processes. It occurred only while some zone is not finalized, or still runs 0.4.1.

**How it showed.** A paused job moved to such a zone, and `job resume` could not resume it there.

**Cause.** A resume is a Reassign that only a finalized zone writes, and a sender does not know which of its jobs are paused.

**Fix.** No job is [paused until every zone is finalized](../every-zone-finalized.md). `LiveJobTest.noJobIsPausedUntilEveryZoneIsFinalized` failed before.
