# true-disks-count-as-restored

**Found by** a tester who followed the runbook (a model), and again by the tester of known leads about zones (a model), on real processes.

**How it showed.** A zone and its worker ran on a backup for 10 s. On its true disks, all of its jobs were then disputed, and it counted as restored for good.

**Cause.** There were two. Before 0.4.0, a restored zone closed itself by a new advert, which peers kept as proof against the true disks. In 0.4.0 it still signed a Reassign for each job, and the sink took those.

**Fix.** It says "restored" only in its answers to pings. It signs no Reassign, Return or Retire, and neither does a cold zone before it has compared (`RestoreCheck.maySign`). It still aborts moves, so that their senders get their jobs back, but marks those checkpoints. Nobody keeps a marked one, and the true zone ignores it. Peers seal nothing to a zone that has not compared, so there are few such Aborts.

**Test.** `MistakenRestoreTest.itSignsNothingForANewWorkerOrAnOperator`, `norAReturn` and `norDoesAMoveThatItAborts`. The seeds now put true disks back, and allow an exposed zone no record but an Abort.

**Cost.** A job whose move from a restored zone is aborted stays sealed, until the true disks are back or the zone is written off. The fix first also [stopped jobs with their worker](restored-zones-jobs-stop-with-their-worker.md).

**The Aborts that it still signs** left a faulted lineage and a disputed copy once the true disks were back. Rule Z6 covers the three cases.

| The true disks have | What happens now | Test, which failed before |
| --- | --- | --- |
| No verdict | The auditor takes the sender's copy of an Abort whose certificate is marked | `NoWithoutProofTest.theTrueDisksAreNotFaulted…` |
| An Admit that the sink has | The sender asks the sink before it acts on a marked Abort, and closes the move as done | `MistakenRestoreTest.norOneThatItsTrueDisksHadAdmitted` |
| An Admit that nobody else has | The job returns. The sink remembers the marked Abort, and tells the true zone that its Admit is overruled. That zone erases its copy. `audit` passes, and names the job | `norOneWhoseAdmitOnlyItsTrueDisksHave` |

A move to a restored zone now ends only while its sender reaches the sink directly. The third case needs format 6 at the shard and the zone.
Its two signed verdicts cannot be avoided, since the move must end while the only copy of the Admit is on disks that are switched off.

A dispute still lasted if the job had gone on from the true zone, or been retired there, before the sink heard of its Admit. Only a copy that was held was erased. The fixer (a model) found a fourth case beside it: the true Admit reaches the sink before both the Abort and its Return, and the sender is left with the disputed copy.
Now the sink overrules whichever of the two verdicts it refuses. Any zone whose copy follows from that one drops it, and closes its transfers. Their callers hear `DISPUTED`.
`evenIfTheyLetGoOfTheJob…` and `orIfThatAdmitReachesTheSinkJustBeforeTheReturn` fail without that. The seeds now allow no dispute and no spare state once the true disks are back. A dropped copy also read as having departed in its false epoch, and now has no epoch.

**A restored zone's own move** still has no answer if it is aborted. A Return would be a record that the true disks lack, and the zone cannot know whether they exist. Only its operator does, so ending that needs `zone recover`. The seeds excuse no other call.

The mark is not signed. So a lying receiver can have its second verdict reported apart, and not as a fault. That branch still cannot pay.
A tester (a model) ran all three cases of Z6, and found [departures-calls-a-done-move-aborted](departures-calls-a-done-move-aborted.md) and [revoke-breaks-a-lineage-with-a-backups-abort](revoke-breaks-a-lineage-with-a-backups-abort.md).

**Turned down.** Knowing such a checkpoint by its Abort's reason misses the old verdicts that the zone certifies again.

The tester of these fixes (a model) put true disks back after a restore across a rotation, and every job paid. It also found [a gap](cut-peers-let-a-backup-spoil-true-disks.md) and [a regression](false-copy-answers-for-the-real-job.md).

**Since 0.5.0** [a restored zone signs nothing](../silent-zones.md), not even an Abort. Z6 remains only for what 0.4.1 signed.
