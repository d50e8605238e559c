# reader-gets-a-step-twice

**Found by** a review of the records of 0.5.0 (a model). The manual admitted it.

**How it showed.** A sink with `offsite=none`, or one whose log was restored with it, was restored with all who held a mark. It paid lost steps again, and a reader got them a second time. So did a reader after a recovery from a log that had lost its end.

**Cause.** Readers kept no mark, though one that got a lost step is the best witness of it.

**Fix.** Each page of payments has a mark. `CustodyClient` keeps it before it hands the page over, and shows it with each list. `custody payments` keeps it in a file. A restored shard halts on it, as on a zone's. A recovered or new shard refuses only that reader, since its operator has already accepted the loss.

**Tests.** `SnapshotTest`, `RestoredSinkIT.aCommandThatListedLostSteps…` and `DeliveryTest.aReaderIsTold…`. The simulator's reader shows its mark in every seed.

**Cost.** A list can now halt a restored sink. `custody payments` syncs a file for each page that has a newer mark.

**What no rule can tell apart.** If the reader's mark is restored too, or it keeps none, every party has just what it had at the backup. A shard cannot wait for its readers either, since it does not know them. Only the payments' ids then show a repeat. A sink or a reader of [0.3.1](restore-from-mid-upgrade-pays-twice.md) runs none of this code.
