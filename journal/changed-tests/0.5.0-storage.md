# Tests of storage that the join changed

| Test | Change | Why |
| --- | --- | --- |
| `DirectoryStorageTest.theLastFileIsFound…` | Main's: `initialize` fails beside old files. The branch's expected false | Main's wins |
| `ShipperTest.aMissingFileIsReportedUntil…` (branch) | It looks for the file's name in `backup_problem`, now for a manifest too | The field `missing_file` is gone |
| `SharedArchiveTest`, `ArchiveIT`, `ArchivedFeedTest`, `PostgresFaultTest`, `SinkBenchmark`, the outside check | They make the archive before they use it. Where `ArchivedFeedTest` expected an empty directory, it expects an empty `DIR/sink` | Only a command makes an archive |
| `ArchiveTest.paymentsOutliveAFirstMount…`, an expected failure | Deleted. `SharedArchiveTest.nothingIsWrittenInADirectoryThatNoCommand…` and three lines of `ArchiveIT` replace it | The fix is in the real directory, which that test's archive in memory does not use |
| `PostgresFaultTest`'s reader | It moved to `ManualsReader`, and binds the query's first parameter twice, not three times | The manual's query changed |
| `RecoveryIT.checkEveryStep` (branch) | It expects a row with no worker and no lines for each step in doubt, where it expected no row | A gap stops the manual's reader |
| `S3IT` | It runs on MinIO over HTTPS, and no longer on SeaweedFS over HTTP. Its assertions are the same | SeaweedFS does not sync, and HTTP hid a hang |
