# changed-jar-runs-through-another-jar

**Found by** the tester of the clients (a model), in 0.5.0. Rank 1.

**How it showed.** A job used a class in another job's jar. That jar was changed, and the job paid 999 for 100 with no `code accept`.

**Cause.** Every jar was on each job's class path, and only its own and the libraries were hashed.

**Fix.** Another job's jar is on the path only if the job's code names something that only it has, and the whole path is hashed. See [what a fingerprint covers](../fingerprints.md), which has the cost.

**Test.** `FingerprintsTest.eachChangeOfAnEntryChangesTheFingerprintOrNothingThatAJobReads`, in `client`.
