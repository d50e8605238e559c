# A new log releases payments that are in no log

**Found by** a tester (a model), on real processes, and by the review of 0.4.0.

**How it showed.** The storage filled, and the operator replaced the log as the manual says. The reader got 39 payments that were in neither log. After a restore it got 99 steps twice.

**Cause.** Beginning a log counted every payment so far as shipped. And the gate took an empty log for no log, so restored zones were its only witnesses.

**Fix.** The entry that begins a new log also notes that it ends where the old one did, so its first file has what the old one lacked. A cold shard that has a past and finds an empty log waits for `federation excuse --earlier-log`.

**Test.** `ShipperTest.aNewLogReleasesWhatTheOldOneLacked…` and `aColdShardBeginsAnEmptyLogOnly…` each fail without their half. So does `coldsink.cc`. The seeds catch the planted `new-log-releases-unshipped`.

**Cost.** A cold start between making a log and beginning it needs a person. There is no new format: both commands are in format 5, and 0.4.0 applies them alike.

**The tester of the fix.** The tester of the sink's fixes (a model) replaced the log under load while its leader was killed or frozen, also beside replicas of 0.4.0. The reader's list equalled the ledger.
