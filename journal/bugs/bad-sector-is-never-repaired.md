# bad-sector-is-never-repaired

**Found by** the tester of storage (a model).

**How it showed.** One block of one table read as `EIO`, which is how btrfs and ZFS report any flipped bit. The replica exited at every start, and set nothing aside.

**Cause.** Only a wrong checksum or a missing file counted as damage.

**Fix.** A read of a table or a log segment that fails is tried once more, through a new descriptor. If the file opens and the read fails again, that is damage, and the replica is rebuilt from its peers. RocksDB's Java binding gives the file and the offset only in its message, so they are taken from there.

**Test.** `BadSectorTest`, which gets a real `EIO` from `/proc/self/mem`. The log's path shares `Unreadable`, and has no test of its own.

**Cost.** None.

**Turned down.** Taking every failed read for damage. A moment's fault of shared storage would have all three replicas set their data aside.
