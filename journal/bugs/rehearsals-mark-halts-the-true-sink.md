# rehearsals-mark-halts-the-true-sink

**Found by** the tester of [readers' marks](reader-gets-a-step-twice.md) (a model). That fix caused it, and no release had it. Rank 2.

**How it showed.** An operator rehearsed a recovery on a copy of the log, and listed its payments. `custody payments` then showed that mark to the true sink, which halted for good.

**Cause.** A copy has the key of the shard's marks, and the command kept one mark for both.

**Fix.** A reader's mark halts a shard only if neither has been through a recovery. Otherwise only that reader is refused. The command keeps the marks of each federation file apart.

**Test.** `DeliveryTest.aMarkFromARehearsalOfARecoveryHaltsNothing`.

**Cost.** A shard that was recovered, and later restored with its log, is not halted by a reader. That reader still gets no step twice.

A copy that is started from the replicas' disks, and pays steps of its own, is a true fork. Its mark still halts the shard, as one from a zone would.
