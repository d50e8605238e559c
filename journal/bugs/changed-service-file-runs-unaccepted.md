# changed-service-file-runs-unaccepted

**Found by** a tester (a model) who looked for the same mistake elsewhere, in 0.5.0. Rank 1.

**How it showed.** Only the service file changed, to another class of the same kind, which paid 999 for 100.

**Cause.** The hash skipped `META-INF`.

**Fix.** It covers every entry. See [what a fingerprint covers](../fingerprints.md), which has the cost.

**Test.** `FingerprintsTest.eachChangeOfAnEntryChangesTheFingerprintOrNothingThatAJobReads`, in `client`.
