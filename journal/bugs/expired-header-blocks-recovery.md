# A log that has lost its header cannot be recovered

**Found by** a tester (a model), who had a bucket expire its old objects. That took only the header. `status` passed, and none of 1,896 payments could be recovered.

**Cause.** A recovery needed the header, which is written once, and the branch did not watch it.

**Fix.** The leader reads the header every 2 s. Each manifest names its shard and its log, so `ledger recover` writes a lost header again. The manual forbids expiry.

**Test.** `ShipperTest.aLogThatHasLostItsHeaderIsReportedAndCanStillBeRecovered`.
