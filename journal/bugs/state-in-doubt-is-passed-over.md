# A state of a step in doubt is passed over

**Found by** a reader of the code (a model), and shown in the simulator.

**How it showed.** A zone and the sink were both lost. One standby was closed, and had the job's only state, from a step that the sink had lost. The other fetched it, found no hash for it, and said that no zone had a state.
That needs a state from a zone of 0.5.0, or a log that has lost its end.

**Cause.** `Fetcher` took "no hash" for "the wrong hash". The test then found a second bug: a copy was given away without its due time, so the job failed at its first new step.

**Fix.** After a recovery of the sink, such a state is believed if it has the job's salt and comes from a standby of the job's holder. That standby could have taken the job over with it anyway. Copies are given with their due times.

**What stays.** Any other zone's state is not used, since no replay may ever check it. That zone could choose what the job pays, which [a zone that lies](../../docs/security.md#a-zone-that-lies) must not be able to do. It is no final no either: a write-off names the job and the zone, and waits for the operator. A zone's recovery logs both, and fetches the state once that zone is its standby.

**Test.** `StateInDoubtTest`. Each case failed without the fix.
