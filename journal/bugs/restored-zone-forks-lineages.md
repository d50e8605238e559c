# A restored zone forks lineages by itself

**Found by** two testers (models), on real processes, before 0.4.0 was released.

**How it showed.** A zone was started on a backup. Within seconds it signed a Reassign for each job that had moved away since, 523 in one run.
No step was paid twice. But `audit` and `lineage show` reported forks, and the zone's true disks could then count as restored too.

**Cause.** The zone gave each such job to its worker, the sink fenced the worker, and the zone opened a new epoch.
The wait after a cold start, and the state "restored", held back only Creates, Seals and Admits. Reassigns were let through on purpose, so that jobs would outlive a worker.
But a zone that has forgotten records cannot tell which of its jobs it still holds. The same was true of Retires, pauses and Returns.

**Fix.** One rule, `RestoreCheck.maySign`: a zone writes the next record of a job only if it has compared with the job's shard, and is not restored.
It also takes no verdict until then, since an Abort would make it write a Return.

**The price.** A restored zone's jobs stop when their worker does, until the zone is recovered.

**What remains.** A restored zone still aborts moves to it, so that sound senders get their jobs back.

**Tests.** `RestoredZoneTest.aRestoredZoneSignsNothingForItsJobs`, which saw four such records before the fix. The random seeds now allow a restored zone no record but an Abort.
