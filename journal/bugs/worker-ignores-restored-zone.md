# A worker that outlives its zone's restore takes no orders (not changed)

**Found by** the tester of operators' procedures (a model), as a lead.

**How it showed.** On real processes, a zone was restored from term 4 to a backup that elected term 2. A new job paid nothing in 20 s, and `status` failed. It paid once the worker was restarted.

**Cause.** A worker ignores orders of a lower term than it has seen. That is what fences a deposed leader, and it cannot tell a restored zone from one.

**Why it stays.** Nothing is paid wrongly, `status` says that the zone is failing, and a restored zone must be written off anyway. The runbook now says to restart its workers.
