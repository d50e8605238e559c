# `release` pays the amounts of another build that has no fingerprint

**Found by** the tester of [the fix for jars](release-pays-another-builds-amounts.md) (a model).

**How it showed.** Jobs ran in the operator's own program. Steps that were confirmed as 100 were replayed as 999 by its next deployment, and `ledger release` had the bank pay that.

**Cause.** The client listed the kinds that had several builds, and the sink released all others. A zone lists no build for code that has no fingerprint, so no evidence was taken for proof.

**Fix.** The client lists the kinds that are shown to have one build with a fingerprint, and the sink refuses all others.

**Tests.** `SoleBuildsTest.codeWithNoFingerprintMayBeAnyBuild` and `DeliveryTest.aStepThatNoWorkerReportedIsReleasedOnlyIfItsKindHasOneBuild`.

**Cost.** A step of such code must be settled by hand if its worker is gone.

## Builds that it could not see

A second reader (a model) found these by reading.

| Gap | Fix | Test |
| --- | --- | --- |
| A zone that is written off, or missing from the federation file, was not asked | The request names the zones that were asked, and the sink refuses unless they include every zone of the recovery | `DeliveryTest.andOnlyIfEveryZone…` |
| A worker with no fingerprint that had gone, or a dropped version, left no trace | A zone keeps both in `PastBuilds` | `WorkforceTest`, `SoleBuildsTest` |
| A zone that was restored may have forgotten a build, and one that is not finalized keeps no trace | Neither proves any kind | `SoleBuildsTest` |
| Another build's replay that paid nothing closed the step | Without its worker's hash the step stays open, and `release` needs the same proof | `DeliveryTest.norDoesAReplayThatPaysNothing…` |

The same jars in a finalized zone and in one that is not would have counted as two builds. That no longer matters, since the second proves nothing.

**Cost.** More steps must be settled by hand. The Node example reports no hashes, so its steps always need the second kind of proof.
