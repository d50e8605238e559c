# stranded-job-hangs-move-file

**Found by** the tester of clients (a model).

**How it showed.** `move` of a job in a written-off zone waited for that zone and exited with 3, and 4,000 such rows could leave the healthy rows of a file untried.

**Cause.** The client pinned the sink's head without reading that the job was stranded.

**Fix.** The client answers `STRANDED` itself, and remembers write-offs that the sink reports, since its federation file may be older. `retire`, `retry` and `abort` no longer call a lost zone either.

**Test.** `MoverTest.nothingWaitsForTheLostZoneOfAStrandedJob`, which failed before the fix.

**Cost.** None.
