# lost-records-are-shown-for-ever

**Found by** the simulator, in seeds 8344467, 8378425, 8384091 and 8437236, of about 140,000. Each fails both before and after [rule Z7 was narrowed](signing-again-lets-retired-keys-take-jobs.md).

**How it shows.** A zone is restored just after it wrote some of a job's records, and then changes its keys. The lost records are shown hundreds of times, but the job does not pay, or its moves get no answer.

**Cause.** The traces of eight seeds show one cause. A zone runs on a backup, and the shard retires its roster while other zones have the only copies of records under it. The shard ignores those copies, so it can neither take nor refuse what follows them. [Rule Z7](forgotten-hop-under-old-keys.md) does not sign them again, since that would let a thief of retired keys take a job.

| Seeds | What the trace shows |
| --- | --- |
| 8384091, 8437236, 8488298 | The job came back to the restored zone |
| 8378425 | The zone sealed it twice |
| 8344467 | The job went on to sound zones, and stops there |
| 8544452, 8570479, 8598322 | A sound zone has a false copy, whose moves get no answer |

**Fix.** A shard now [retires a roster only once every zone has brought its copies](../retiring-keys.md). So these jobs pay, and their moves get answers, with no operator.

**Tests.** `RotationTest.aJobThatCameBackToTheSnapshotPays`, `soDoesOneThatLeftForGood…`, `aSoundZonesMoveOfAFalseCopyEnds` and `orWasASnapshotThatChangedThemBeforeItNoticed`. Those seeds now play other runs.
