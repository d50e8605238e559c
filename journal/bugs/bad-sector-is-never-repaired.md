# bad-sector-is-never-repaired

**Open. Found by** the tester of storage (a model).

**How it shows.** One block of one table reads as `EIO`, which is how btrfs and ZFS report any flipped bit. The replica exits at every start, and sets nothing aside. Starting it without its `data/` cures it.

**Cause.** Only a wrong checksum or a missing file counts as damage.

**Test.** `BadSectorTest`, marked as a known bug. It gets a real `EIO` from `/proc/self/mem`.

**What was tried, and undone.** A read that failed was tried once more through a new descriptor, and counted as damage if it failed again. That repaired the bad sector, and [caused a worse bug](read-fault-condemns-majority.md).
Waiting for the next start before the verdict only asks for a longer fault. No test of the disk alone can tell one bad block from storage that all replicas share and that is failing for a while.
A safe fix sets the data aside only once the others have a leader without this replica.

The tester of that fix also showed the same for `EIO` in RocksDB's `MANIFEST` and in the file `state`, which it had not covered.
