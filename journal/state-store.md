# Writing each state once

**Problem.** A drain of 1 MiB states wrote 18 times their bytes, and an evacuation about 28 times. Each replica wrote a state to its log, again when RocksDB flushed it, and again in each compaction.
Erasing was worse. While any job left, a zone rewrote its whole table of states every 150 s, which is 17 GB in a zone of a million jobs.

**The roofline** is 6 times: a changed state must be on the sender's three disks before its Seal, and on the receiver's three before its Admit.
At 125 MB/s, hashing takes a twelfth of a core for each pass, and a copy about a fiftieth. So the disk is the limit, and copies matter mainly as garbage.

## Options

| Option | Writes | Why not, or why |
| --- | --- | --- |
| RocksDB's blob files | 9 to 12 | The log's copy remains. Erasing one state rewrites its whole file. Not built |
| Send states to the followers beside the log, and log their hashes | 6 | It needs a second protocol: a majority must have a state before its entry, a follower that lacks one must fetch it, and states that no entry names must be erased. Not built |
| The log writes an entry's states to a file of their own | 6 | Two syncs for each commit, and a second kind of torn write. Not built |
| **Rows point into the log's own files** | 6 | Raft is unchanged, so a state is still synced on a majority by the commit that depends on it |

## How it works

- An entry carries its large states first, outside its commands (`EntryCodec`). Encoding joins them without a copy, and decoding gives slices of the entry.
- The row store recognises such a slice by the identity of its array (`LoggedBytes`), and stores a pointer with a CRC-32C. Bytes that it does not recognise are appended to a file, so a miss costs a write and never a wrong answer. A copy from another replica takes that path.
- A state that entered the log in pieces is a pointer with several extents. So a standby's copy, or any later command with a state, needs nothing from the store.
- `Rocks` follows pointers for every reader. So copying, comparing and repairing rows work as before, and pointers never leave a replica.
- `Sweeper` erases by mark and sweep. It reads every pointer, flushes, and punches holes in the rest of each file.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who owns a segment | The log renames it when done; or the rows link it at once | A link. With renaming, a pointer names a segment of the log, and names come back: a replica that drops its data starts a new segment 1, while its copy still points to the old one. With links, `rows/` is whole by itself, and `cp -r` does no harm |
| Which bytes are dead | Counts or an index, kept by each write; or a scan | A scan. A delete need not read its row first, and no crash can make an index differ from the rows. It costs a pass over the pointers, [every 1 to 10 s](slow-disk.md) at most |
| How to erase | Overwrite with zeros; copy the survivors; drop a key; or punch a hole | A hole. Zeros would add 3 to the writes. Copying is what we had. A key for each state would cost a pass of AES, and would still not free the room |
| A file with two names | Punch it anyway; or rewrite it | Rewrite. A copy in progress, or a backup by `cp -al`, may need those bytes. The same code serves a file system without holes |
| A reader that meets a hole | A lock; or read the pointer again | Read it again. A long scan that held a lock would stall the state thread behind the sweeper |
| Parsing the whole entry with aliasing | | No. Any hash or certificate that was kept would keep a megabyte alive, [as once happened](big-states.md) |

## A state is a handle

`StoredState` says where a state is: its number, its size and which of three places has it. A stay has one, and so can any other row.
So a departed job's state becomes a standby's copy, and a copy becomes a held job's state, by moving 12 bytes from one row to another.

## What each change gained

`big-states` with 300 jobs, on four cores of a busy machine. Single runs. The byte counts are exact, and the times mean little.

| Change | By itself |
| --- | --- |
| Pointers into the log | 18.9 times the bytes to 6.5 |
| A repeated envelope's large states are not logged again | One write for each resend. Only a test shows it |
| A Seal does not log a state that a checkpoint has just stored | Not measured |

An allocation profile then counted 25 copies of each byte on the heap, over all processes:

| Where | Copies | Now |
| --- | --- | --- |
| A frame over 1 MiB was cut into parts, and parsed as a stream | 10.7 | Frames under 2 MiB go whole, which 0.3.1 accepts too |
| The digest copied each read-only buffer | 3.5 | It goes through 32 KiB that stay in the cache |
| A follower takes the frame from its socket | 3.4 | The same |
| Worker to zone, zone to zone, and zone to worker | 4.5 | The same |

A state is hashed four times in a move: by the sending leader, against the sink's receipt, and by each of the receiver's replicas, against the Seal. The protocol needs all four.

**Wrong guess.** We expected CPU to fall with the writes. In so short a run it did not: 300 cold moves are mostly interpreted code, compilers and fresh pages.

## What it costs

- Value files are sparse. `ls` and `tar` overstate them, so `data_bytes` now counts blocks.
- A quiet zone starts a segment each minute, so it may have a file for each large state.
- After a start, the first sweep punches every gap again, since it does not know which are holes.
- Erasing one state takes about 0.25 ms of a background thread. The table has the figures.

| 80,000 values of 16 KiB, on ext4, on a busy machine, one run | Time | The slowest sync of another file meanwhile |
| --- | --- | --- |
| Nothing, twice | | 16 and 58 ms |
| The first sweep | 0.6 s | 4 ms |
| A sweep after one in a thousand was deleted | 0.1 s | 11 ms |
| After a third were, at random | 4.6 s | 37 ms |
| After the rest were | 3.5 s | 6 ms |
| Copying 870 MB to an empty replica, both ends in one thread | 3.7 s | 6 ms |

## On real processes

With default settings, seven jobs of 1 KB to 4 MiB rested until the log had given up their segments. Four then moved. At once a replica of the sender was killed, and one of the receiver was killed and wiped.
The four states were in none of the sender's files after 112 s. The wiped replica copied them. After every replica was killed, the other three jobs moved, and the audit passed.

`-Dnotes.large=true` runs the replication module's tests with large values in place of rows. Of 54, five failed. Each of those looks for its bytes in RocksDB's tables, or damages one of them. `LargeValuesTest` and one test in `StorageTest` cover damage and repair for value files.
`LargeValuesTest` failed when we took out the flush before a sweep, the check for a second link, and the second reading of a pointer.

## Not built

**Logging only what changed at a Seal.** The sender has an older state, so a patch would take the writes from 6 towards 3. But the leader must first read that state, which is 2,400 scattered reads a second in an evacuation, while the jobs are stopped.
And a job may be 100 steps past its checkpoint. At the scenarios' 2% a step, nearly two thirds of its state has changed after 50. So a short drill would show a gain that a long-running zone would not have.

**Smaller pages were built.** Changing one state rewrote its page of up to 32 KiB, even if that state had a row of its own. From format 5 only states of up to 512 bytes share a page. That was not measured by itself.
