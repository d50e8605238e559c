# restored-zone-trusts-a-revoked-authority

**Found by** the tester of tools (a model), on real processes. Rank 2.

**How it showed.** A zone was restored from before the sink's revocation, and recovered. It served the revoked certificate 30 s later.

The cause, the fix and the test are those of [returning-zone-misses-the-sinks-description](returning-zone-misses-the-sinks-description.md). A restored zone asks the sink too.
