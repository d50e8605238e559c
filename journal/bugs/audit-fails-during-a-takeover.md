# An audit fails during a takeover

**Found by** the second tester of the record (a model). Rank 2.

**How it showed.** A zone was cut off from the sink, but not from the auditor, and was taken over while an audit ran. The audit named 1,500 faults, and exited with 1. One that began a moment later passed.

**Cause.** An audit asked each shard for its absent zones only once. So it took the cut-off zone's old epochs for second holders.

**Fix.** Before `HolderCheck` judges a claim from before a Takeover, it asks the shards and that zone afresh. An absent zone is left out. One that is back and still letting go makes the audit incomplete. Any other such claim is still a fault.

**Test.** `AuditorTest.aZoneIsNotAccusedOfATakeoverThatItCannotKnowOf`.

**Cost.** One more call to each shard and to that zone, for a page with such a claim.
