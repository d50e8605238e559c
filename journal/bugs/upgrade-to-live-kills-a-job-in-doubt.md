# A job failed when it became live after a step in doubt

**Found by** a tester (a model), with real processes. No release had it.

**How it showed.** The sink was recovered from its whole log, and a job's last step was in doubt. An upgrade to a `LiveJob` version then failed the job for good.

**Cause.** The sink refused every live step after one in doubt, since nobody knows what a lost live step saw. This step had not been live.

**Fix.** The sink lets a job become live if its steps in doubt are of an earlier version, and the ledger has no live step of it. Such a job has no instructions, so none can be consumed twice.

**Test.** `RecoveredSinkTest.aJobWhoseLastStepIsInDoubtMayBecomeLiveWithANewVersion`.
