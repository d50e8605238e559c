# A takeover could start from a lost job's copy

**Found by** reading (a model), and shown in the simulator. No release had it.

**How it showed.** A job's Create was [lost by both the sink and its zone](../restores-in-a-recovery.md), but its standby had a copy. Someone created a job with that id. Its zone was taken over before the standby had the new job's copy.
The standby started the new job from the old one's state. The job then stopped for good or, if it had never paid, made the old one's payments. `zone recover` could do the same with a zone's own copy.

**Cause.** A copy named its job only by the id, and a zone trusted the copies that it had.

**Fix.** Every state already comes with something that no other job has: its salt. So a Create now states a 63-bit hash of the salt, and the sink keeps that in the job's row (T14). A takeover or a recovery erases a copy whose salt does not match, and fetches another. That needs no extra call, and costs 11 bytes in the sink's row and 27 in the Create.

| Other option | Why not |
| --- | --- |
| Compare each copy's hash with the ledger, as a fetch does | It reads a payment for each job of a takeover. And the ledger has no hash for a step that it lost, which is when a takeover is needed most |
| Stamp each copy with its Create's hash | A zone that keeps a state as its job leaves has never seen the Create |
| Send the hash with the id's reservation | A recovered sink can lose the reservation and keep the Create |
| Give the Create a new field | Release 0.4.1 and its verifiers reject a record with an unknown field. So the hash is in the `reason`, which a Create did not use |

**What is left.** A job has no tag if its zone or its shard was not finalized when it was created. For those, a recovery still compares a first state with the Create.

**Tests.** `RecoveredSinkTest.evenIfTheZoneIsLostBeforeItHasSentItsOwn`, `theStandbyThenTakesTheNewJobOverFromAnotherZonesCopy` and `norDoesARecoveredZoneStartTheNewJobFromThatCopy`. The planted bug `starts-from-a-lost-jobs-copy` drops the tag.
