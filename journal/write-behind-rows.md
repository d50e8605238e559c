# Rows written behind the log

**Problem.** History must live on disk, so that memory and restart time do not grow with it. But a drain applies
tens of thousands of moves a second on one thread, and each changes several rows, some of them again within a
second: a transfer is written at its seal and deleted when it settles.

| Option | Why not, or why |
| --- | --- |
| State in memory, and a snapshot file now and then | Memory, snapshot time and restart time all grow with history. |
| A synced RocksDB batch for each entry | A second sync in series with every move, for data that the Raft log already holds |
| An unsynced batch for each entry | Encoding, JNI and the memtable's skip list all run on the thread that limits a drain. Short-lived rows are written anyway. |
| **An overlay of objects, handed to a writer thread** | The loop pays for a hash map. A row changed many times is encoded once. Batches arrive sorted. |

These were compared by reasoning; only the last was built. Its objects later gave way to bytes:
see [rows-as-bytes.md](rows-as-bytes.md).

## How it stays right

- An overlay is handed over only between entries, with the position of the last one. RocksDB has no write-ahead
  log here, and a flush holds whole batches, so after a crash the rows are exactly some earlier entry's.
- The log is discarded only up to a finished flush.
- The loop waits once the writer is a whole overlay behind, which bounds memory.

## The rows are the snapshot

The first version kept a marker in the state file, saying how far the rows had been flushed. Two files then had
to agree after a crash in the middle of installing a copy. Now the rows carry their own position and membership,
and a start has one rule: if the log does not hold that position, it is emptied. Installing a copy is one rename
followed by that same rule. Taking a snapshot is a flush, and sending one is a checkpoint of hard links, so
neither stops the loop.

## Erasing

A deleted value stays in RocksDB's files until a compaction meets it, which may be never for a quiet zone. So a
zone rewrites its files once a day. The first plan was hourly and for every site, but the sink's ledger can grow
by 300 GB a day and holds nothing to erase, so the sink never does it. A day proved too long:
see [job-table.md](job-table.md#erasing).
