# A second version fails jobs beside a sink on 0.4.1

**Found by** the tester of the clients (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** A zone is upgraded, and the sink still runs 0.4.1. The new worker has its old jar, and also version 2 of that kind, which nobody has accepted. All 20 jobs of that kind fail with "it has no state hash: upgrade its worker", which is the wrong advice.

**Cause.** A worker with more than one version begins each job with a write that only asks (`asks_versions`). A leader of 0.4.1 does not know that field, and takes the write for a step with no hash. `SinkAnswers.onWritten` then fails the job.

**Fix and test.** As for [a zone on 0.4.1](earlier-zone-drops-new-options.md). The worker opens no stream to that sink, and logs why. Its jobs wait, and none fails.
