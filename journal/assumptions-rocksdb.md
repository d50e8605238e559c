# What the rows assume of RocksDB

**Problem.** The rows are a replica's snapshot, and the log is deleted behind them. So a wrong belief about a flush
or a checkpoint loses data, and only the calling code had been read. This is `replication/rows` and `RowCopier`
read beside RocksDB's headers, C++ and JNI source at tag `v11.8.1`, the version that we ship. Paths are in that tree.

## Mismatches

| We assumed | What the source says | What would have happened | Now |
| --- | --- | --- | --- |
| Damage has the code `Corruption` | A missing file is `IOError` with the subcode `kPathNotFound` (`IOError` in `env/io_posix.cc`). Java sees `Undefined` (`toJavaStatusSubCode` in `java/rocksjni/portal.h`). | With its `MANIFEST` gone, or one bit of `CURRENT` flipped, a replica failed at every start and was never rebuilt. | That pair counts as damage. The message is not matched, since `strerror` follows the locale. |
| `setCanceled(true)` ends a running compaction | The flag is a pointer that stays null until the first `setCanceled` (`java/rocksjni/compact_range_options.cc`). A compaction that began with null reads a flag of its own (`ManualCompactionState` in `db/db_impl/db_impl.h`). | A stop, or installing a copy, waited for the daily rewrite of a whole level. With 420 MB of rows it took 2,355 ms, and now 30. | The flag is made when the rows are opened. |
| A copy that fails its check was damaged on the way | A checkpoint links table files and reads none of them (`SerialFileMover::Link` in `utilities/checkpoint/checkpoint_impl.cc`). | A leader with one bad block that it never reads sent it for ever, and the follower was never rebuilt. | Each attempt asks the next replica. |
| Any path will do | Paths pass through `GetStringUTFChars` (`java/rocksjni/rocksjni.cc`, `checkpoint.cc`), whose UTF-8 differs above U+FFFF. | A directory with an emoji was "missing". Under such a working directory, a relative `--dir` opened, and the leader failed at its first copy. | Refused at the start, with the cause. |
| `verifyChecksum` checks every byte | It checks the metadata, index and data blocks (`BlockBasedTable::VerifyChecksum`), and not a filter's partitions. | Nothing: a partition that cannot be read answers "may be there" (`PartitionedFilterBlockReader::MayMatch`). | The manual says "every row". |

The first was found by a test and not by reading. `RowStoreTest` deletes, cuts short and flips a bit in each file of a
small database. Each time the rows must be called corrupt, or be exactly those of some entry. The third has
`StorageTest.aReplicaIsRebuiltFromAFollowerIfTheLeadersFilesAreDamaged`. The second has no test, since only a clock
could tell.

## What held

| Assumption | Where it is said |
| --- | --- |
| Without the write-ahead log, a crash loses only what was not flushed | `WriteOptions::disableWAL` in `include/rocksdb/options.h` |
| A batch is never split between two flushes | A memtable is switched before a write, in `PreprocessWrite`, or by a flush that has joined the writers' queue (`FlushMemTable`). |
| Flushes land in order, so the rows are a prefix of the batches | `TryInstallMemtableFlushResults` in `db/memtable_list.cc` commits memtables in the order that they were made. |
| `atomic_flush` is not needed | It orders several column families, and we use one. **A second one would need it.** |
| A flush that returns is durable | The table is synced (`db/builder.cc`), then its directory (`db/flush_job.cc`), then the `MANIFEST` (`ProcessManifestWrites` in `db/version_set.cc`). `bytes_per_sync` only smooths this. |
| A flush also waits for memtables that were already full | `FlushMemTable` waits for the newest immutable one, even when the active one is empty. |
| A flush cannot report success over a background error | `WaitForFlushMemTables` returns soft, hard and recovery errors. The replica then stops, and discards no log. |
| After a failed write, no later batch is stored | RocksDB may resume by itself (`max_bgerror_resume_count`), so this is our doing: `WriteBehind.handOver` joins the previous batch first. |
| Closing may drop unflushed rows | `avoid_flush_during_shutdown`. The log has them. |
| A checkpoint holds the memtable too | Java passes no `log_size_for_flush`, and 0 means "always flush" (`GetLiveFilesStorageInfo` in `db/db_filesnapshot.cc`). Tested. |
| A checkpoint is consistent while writes and compactions go on | Deletions are off while it is made, and the `MANIFEST` is copied at the size noted under the lock. It is built as `NAME.tmp`, inside our scratch directory. |
| A missing `CURRENT` loses nothing | With `create_if_missing` it makes an empty database (`db/db_impl/db_impl_open.cc`). The log then either has every entry or "lacks entry 1", which is damage. |
| A scan cannot end early in silence | An iterator that fails is only "not valid", so `status()` is called after the loop. Reads verify checksums by default. |
| An upper bound is exclusive, and its slice must outlive the iterator | `ReadOptions::iterate_upper_bound`. We set no prefix extractor, and close the slice last. |
| A scan needs no snapshot | The one batch that can land during a scan is still in the overlay, which hides its rows. |
| A purge rewrites the last level too | `kForceOptimized` skips only files that the same compaction made. `StorageTest.deletedRowsLeaveTheDisk` looks at the bytes. |

Snapshots, ingestion and transactions are not used.

## Limits that remain

- A replica whose unread block is damaged does not learn so from the peer that refused its copy. It finds out
  when it reads, compacts or scrubs that block.
- The flush's syncs were read, not observed: they happen in native code, where `DiskTest`'s recorder cannot see.
