# changed-fee-table-runs-unaccepted

**Found by** the tester of the clients (a model), in 0.5.0. Rank 1.

**How it showed.** Only `licence-fees.csv` changed, and the job paid 999 for 100 under the same fingerprint.

**Cause.** The hash skipped names that looked like notes on the jar.

**Fix.** It covers every entry. See [what a fingerprint covers](../fingerprints.md), which has the cost.

**Test.** `FingerprintsTest.eachChangeOfAnEntryChangesTheFingerprintOrNothingThatAJobReads`, in `client`.
