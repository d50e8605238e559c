# `release` pays the amounts of another build that has no fingerprint

**Found by** the tester of [the fix for jars](release-pays-another-builds-amounts.md) (a model).

**How it showed.** Jobs ran in the operator's own program. Steps that were confirmed as 100 were replayed as 999 by its next deployment, and `ledger release` had the bank pay that.

**Cause.** The client listed the kinds that had several builds, and the sink released all others. A zone lists no build for code that has no fingerprint, so no evidence was taken for proof.

**Fix.** The client lists the kinds that are shown to have one build with a fingerprint, and the sink refuses all others.

**Tests.** `SoleBuildsTest.codeWithNoFingerprintMayBeAnyBuild` and `DeliveryTest.aStepThatNoWorkerReportedIsReleasedOnlyIfItsKindHasOneBuild`.

**Cost.** A step of such code must be settled by hand if its worker is gone.

**What is left.** A worker with no fingerprint that ran beside an accepted jar, and is gone, leaves no trace.
