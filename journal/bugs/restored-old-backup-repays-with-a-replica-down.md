# restored-old-backup-repays-with-a-replica-down

**Found by** a reviewer of the design (a model), and reproduced by a tester (a model).

**How it showed.** A sink was restored from a backup of 0.3.0, and two of its three replicas were vouched for. It said that it awaited z01, and yet paid again all 17 steps that z01 had paid.

**Cause.** The hold on Admits read the logged note, and that was not logged until every replica had answered. The other holds read the leader's copy.

**Fix.** [One gate](../cold-start-gate.md), in the leader, which refuses every call. Data that names no process has started cold.

**Tests.** `RestoredSinkTest.aBackupWithNoNoteOfItsProcessesWaitsThoughAReplicaIsDown` and `GateTest.dataFromBeforeProcessesWereLoggedStartsCold`. The random seeds catch `lab/planted/old-backup-skips-the-gate.patch`.

**The tester's script** fails in its set-up, since it assumes three of the old rules. A copy was run instead. It excuses the cut-off zone after the first restart, reads the waiting shard with `allow_incomplete`, and requires that this shard has taken neither the Seal nor the Admit.
