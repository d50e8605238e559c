# A paused job can move to a zone that cannot resume it

**Open.** A tester saw it once, with real processes. It occurs only while some zone is not finalized, or still runs 0.4.1. It has no test yet, and its cause has not been traced.

**How it showed.** A paused job moved to such a zone, and `job resume` could not resume it there.

**What to do.** Upgrade and finalize that zone, and then resume the job.
