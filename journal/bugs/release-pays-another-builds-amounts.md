# `release` pays another build's amounts

**Found by** reading the manual, which admitted it, and then shown on real processes by a tester (a model).

**How it showed.** Five steps were confirmed as 100 while a build was being replaced. After a recovery the new build replayed them as 999, and `ledger release` had the bank pay that.

**Cause.** A step in doubt has no hash, so the sink believed its first replay.

**Fix.** A worker keeps each confirmed step until the sink says that it is shipped, and reports the hashes of their effects to a recovery. The sink ignores a replay that differs, and releases one that matches. Without a hash, it releases a replay only if every zone has answered, and the kind has one build of each version.

| Option | Why not |
| --- | --- |
| Report the effects themselves | The sink would have to know that the worker's zone held the job, before the records that show it are back. A false hash can make nothing pay |
| Store the build of each job's last shipped step | It costs every payment, and misses a build that came and went within the lost steps |
| Only hashes | No step of a worker that died could be released |

**Tests.** `DeliveryTest.aReplayWithOtherAmountsThanItsWorkerHeardConfirmedStaysUnknown` and `aStepThatNoWorkerReportedIsReleasedOnlyIfItsKindHasOneBuild`, and `SoleBuildsTest`.

**Cost.** A worker holds up to 64 MiB of steps for each shard while the log is away. A kind that has no fingerprint, or whose build was ever replaced, needs its steps settled by hand if their worker is gone, or reports no hashes, as the Node example does not. It needs format 8 at the sink.

**What is left.** A zone that is written off cannot say which builds it had. A replay that pays nothing still closes a step that has no hash.
