# A stray 404 deleted a backup

**Found by** the reviewer of our assumptions about other systems (a model), who read S3's list of errors beside our code, and then showed it on real processes.

**How it showed.** A bucket behind a gateway refused writes for a while, and answered one read of the newest manifest with a 404 of the gateway's own. The shard deleted that backup's parts. It was the only backup, so `ledger recover` then failed.

**Cause.** There were two. `S3Storage` took every 404 for "no such object". And `BackupFiles` deleted a backup's parts whenever it could not read a whole manifest, so a damaged answer would have done the same.

**Fix.** Only the code `NoSuchKey` means that an object is absent. The answer to a HEAD has no code, so a 404 there is confirmed by a GET. That matters beyond backups, since "the next file is not there" is how a shard knows that no other copy has gone on. Parts are deleted only after reading the empty manifest that marks a backup as abandoned, or if a listing shows the parts and no manifest.

**Cost.** One more small request for each look at an absent file. A backup whose manifest is really damaged keeps its parts until it is trimmed.

**Tests.** `S3StorageTest.onlyTheStoresOwnCodeSaysThatAFileIsAbsent` and `ShipperTest.aManifestThatIsMisreadCostsNoBackupItsParts`.
