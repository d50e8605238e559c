# Joining the off-site log, the archive and the database's feed

The labels are those of a review that came before the join.

## Choices

| Problem | Choice | Why |
| --- | --- | --- |
| Two ways to find a missing file | Main's `LogCheck`, also for trimming and for the claim | It finds damage too, and is now written once |
| Backups on a schedule before format 7 | None | Nothing trims then, so they would pile up. `ledger backup` still works |
| Main checked only while it wrote no backup | Checks, a backup and trimming run side by side | A scheduled backup takes hours |
| A failed backup beside a usable one | The new field `upkeep_problem` | `backup_problem` says that no rebuild would work |
| `UnbegunLog`, which guards against a restored leader of 0.3.1 | Kept | It costs one read, and protects against paying twice |

## Findings

| Label | Problem | Fix | Test |
| --- | --- | --- | --- |
| S3 | A shard that was recovered from an old copy of its log forgave a database that was ahead | The feed and the shipper ask whether the mark is in the history | `PostgresRecoveryTest.aShardThatIsRecoveredFromAnOldCopy…` |
| S5 | A step in doubt was a gap, at which every reader waited | It is a row with no worker and no lines. The import turns that back | `…theManualsReaderGoesOn…`, `…IsStillInDoubt` |
| S6 | No released log could be claimed, and a foreign backup passed | Only a backup of format 7 has the marks' key. It counts once the log has reached it, so the claim can state format 7 and finalize nothing | `ShipperTest.anUpgradedShardsLog…`, `ReleasedLogTest.noRecoveryClaimsIt` |
| S7 | Archived records skipped the archive's identity, and their loss could not be accepted | They share both with payments, and have their own lost ranges | Two in `TakenRecordsTest` |
| S8 | Trimming trusted any two manifests | It keeps two backups of this log that it has read back, and reads the log's id before each deletion. A useless backup gets a file that says so | Seven in `ShipperTest`, from `aBackupThatWasDamaged…` on |
| S10 | Hung calls to a directory were no longer repeated | `OffsiteLocation.forTerm` wraps directories | `OffsiteLocationTest.aLeadersCall…` |
| S11 | The import took a step that lacked effects | It compares `lines` with the effects that it has read. Counting rows in a second statement would race with a restore | `…theImportWaits…` |
| | Replicas of two releases must compute the same rows | 0.4.1 takes a second backup when its first is removed, and that shows its live rows | `ReleasedLogTest` |
| | S3: a repeat read as another writer, a 409 failed, writes had no checksum, roles did not work | A token in the metadata, repeats, `Content-MD5`, the module `sts` | `S3StorageTest` |
| | Autovacuum kept the column `lines` out | One try in thirty waits 1.5 s | `PostgresFaultTest.aLongAutovacuum…` |
| | `payments` exited with 1 while the archive was away | The shard answers `UNAVAILABLE`, unless the file is given up | `ArchiveIT` |

The tests were written with the fixes, and then seen to fail with each fix taken out. That was not done for the stalled upload, which a script showed on the branch, nor for the exit code, `sts`, `init-archive`, the rebuild of a released log, or the test with a backup each second.

Five more have files in `journal/bugs/`: expired-header-blocks-recovery, stalled-upload-stops-backups, archive-dir-not-mounted, read-only-log-uses-up-handovers and reading-slows-as-the-database-grows.

## Wrong guesses

- The SDK's three attempts seemed enough. MinIO closes a connection after each refused write, so racing writers drew three dead ones from the pool. It now makes ten.
- A limit for each attempt would have failed every call to a slow store. So only the first try is short.
- The first test of S5 passed without the fix, since `Mender` fills a gap in a small table within a second. It now looks for a gap at each commit.
- The branch's trial of a conditional write also ran in directories, so `init-offsite` failed where there was room only for a header. It now runs only in buckets.

## Open

- Shipping one file makes five calls to the storage, and a live job waits for them. That has not been timed on S3.
- No test takes a role through `sts`, and Amazon's S3 is untested.
