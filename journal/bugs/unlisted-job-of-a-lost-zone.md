# unlisted-job-of-a-lost-zone

**Open.** Found by the simulator, in 1 of 20,000 seeds.

**How it shows.** A zone is cut off from the sink. It creates a job, changes its keys, and sends the job to another zone. It is then written off. The job has never paid, and never does. It is missing from the write-off's list, and the second zone shows it as waiting for the sink for ever. `job retire` gets no answer.

**Cause, from the trace.** The second zone brings the Create and the Seal, signed under a roster that the sink never got. So the sink drops them. The job has no head, and only a job with a head can be stranded or listed. The answer is always `BEHIND`.

**Likely fix, not tried.** Let a zone bring a lost zone's newer roster with its records, since the root key signs it. The job then pays on. Separately, a reserved id of a written-off zone should be answered `STRANDED`, so that nothing can wait on it.

**Test.** `OpenSeedsTest`, seed 914349.
