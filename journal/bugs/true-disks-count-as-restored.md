# true-disks-count-as-restored

**Found by** a tester who followed the runbook (a model), and again by the tester of known leads about zones (a model), on real processes.

**How it showed.** A zone and its worker ran on a backup for 10 s. On its true disks, all of its jobs were then disputed, and it counted as restored for good.

**Cause.** There were two. Before 0.4.0, a restored zone closed itself by a new advert, which peers kept as proof against the true disks. In 0.4.0 it still signed a Reassign for each job, and the sink took those.

**Fix.** It says "restored" only in its answers to pings. It signs no Reassign, Return or Retire, and neither does a cold zone before it has compared (`RestoreCheck.maySign`). It still aborts moves, so that their senders get their jobs back, but marks those checkpoints. Nobody keeps a marked one, and the true zone ignores it. Peers seal nothing to a zone that has not compared, so there are few such Aborts.

**Test.** `MistakenRestoreTest.itSignsNothingForANewWorkerOrAnOperator`, `norAReturn` and `norDoesAMoveThatItAborts`. The seeds now put true disks back, and allow an exposed zone no record but an Abort.

**Cost.** A restored zone's jobs stop when their worker does, and a job whose move from it is aborted stays sealed. Both end with the true disks or the write-off.

**Still open.** A move to the restored zone must end, and only an Abort ends it. The true disks lack that record, so `audit` faults the job's lineage. If they have an Admit instead, one copy is disputed. The job pays in both cases. `MistakenRestoreTest.norOneThatItsTrueDisksHadAdmitted` is expected to fail. An untried cure for the dispute is to have the sender close a move as admitted when the sink has its Admit.

**Turned down.** Knowing such a checkpoint by its Abort's reason misses the old verdicts that the zone certifies again.

The tester of these fixes (a model) put true disks back after a restore across a rotation, and every job paid. It also found [a gap](cut-peers-let-a-backup-spoil-true-disks.md) and [a regression](false-copy-answers-for-the-real-job.md).
