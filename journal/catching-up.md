# Catching up by difference

**Problem.** A replica that the log could no longer catch up copied all of the rows, from the first byte, into a scratch
directory beside its own. Any break began the copy again. It needed twice the disk. And the leader could discard the log that had to
follow the copy, so a big copy arrived too old, for ever. Rows over 256 MiB were checked only as they were read.

## First answer: files named by their contents

Each replica flushes and compacts by itself, so no two make the same file. We named each file by a hash of its name, size and tail, and fetched those that were missing (up to f188fa38).
That made a copy resumable, and a second copy from the same source a difference. Comparing hashes of key ranges was turned down then, since both ends must read all of their rows.

It had three limits, which we wrote down and lived with. A replica that was merely away fetched everything. One damaged table did too. And [erasure](#erasure-outranks-a-copy) made a zone's
source give up its files every 75 s, while each purge replaced the tables that hold states. So a copy ended only if the link carried all states between two purges: about 2 GB at 100 Mbit/s.

That last one is a replica that never returns. `CopyTest` shows it small, with 16 MiB of rows, a link of 2 MiB/s and a purge each second: after 160 MiB and two minutes the copy was no nearer.

## Second answer: rows, from the live database

The trouble was not the purge's period. Any copy of a *moment* must keep that moment's values until it ends, and the promise is that nobody does.

| Option | Verdict |
| --- | --- |
| Let a slow copy keep its files and its log | Breaks the five minutes, without bound |
| Chunk the files by content, as rsync does | Blocks are compressed only at the last level, and a deletion shifts every later one. It would usually help, and promise nothing |
| A file for each state, or for each page | Erasure and copies become trivial, but it is new storage and a migration, and history's compactions could still outrun a link |
| Rounds of hashes over snapshots, until one is short | Each round reads everything, so the last cannot be short once history takes minutes to read |
| **One comparison, then resend whatever is written meanwhile,** as when a virtual machine migrates | Chosen. The source holds only keys |

1. The receiver begins with hard links to its own rows, and sends a hash for each 64 KiB. It chooses the boundaries, so nothing need be cut by content.
2. The source names the spans that differ, and the receiver empties them at once. That takes only the time to read a disk, so what was erased while it was away goes before the slow part begins.
3. The source fills those ranges from its live rows. Every key that it writes meanwhile is sent again, first.
4. When no range and no key is left, the receiver has the stored rows as they are, the index of the last entry among them. That needs no snapshot, and the log that must follow is at most a minute old.

A queue that is served faster than it fills runs empty, so the copy ends on any link that is faster than the site's writes. No replica could keep up on a slower one. The leader no longer pins its log for a copy.

Since every attempt compares everything, **any rows at all will do to begin from**. That one fact gives resuming, a change of source, and repair. A damaged replica reads each of its tables by itself, oldest first, and
deletes it. It gets some stale and deleted rows that way, which only differ. RocksDB's own ways to drop a bad table were turned down: `DeleteFilesInRanges` skips level 0, and neither works if the manifest is the damage.

| `CopyTest`, MiB fetched | By files | By rows |
| --- | --- | --- |
| 16 MiB behind a slow link, with erasures | Over 160, unfinished | 16.7 |
| Away for 1 MiB of 9 | 9.0 | Under 1.25 |
| One table of 8 MiB damaged | 8.0 | That table's |

On real processes, a zone's follower with 330 MiB was away for five minutes while 100 MiB of states arrived, on a disk with 330 MiB free. It dropped its own data half way, fetched the last 54 MiB, and served 9.9 s after its start.
With a table of 32 MiB cut in half, it fetched 33 MiB and served in 3.8 s.

Traps, all found by reasoning before the tests:

- **A key in a range that is still to fill is not resent.** Otherwise an appended table crosses twice, and the link must be twice the writes.
- **A copy now lasts, and follows new writes.** So membership is checked at every message, or a removed replica would be streamed new states.
- **The source must not stop on damage that a copy finds.** With the receiver empty, that would be two lost of three. It only says so, and is told to scrub once the copy has come from another.
- **A source that is itself behind** would undo progress and bring erased states back, so it refuses.
- **An erasure can queue behind big writes.** If one has waited 75 s the attempt ends, and the next comparison empties its span.

The price is that both ends read all of their rows at each attempt. A link that breaks more often than that takes would make no progress past the point reached.

## One copy's worth of disk

A replica that needs a copy lacks an entry that the leader has compacted. That entry was committed by a majority without it, and they
hold everything before it too. So its own data protects nothing, and can go. It is still dropped only when the disk is short or a zone's copy has taken 75 s, since it is better than nothing
after a disaster. The decision is taken on Raft's thread, on the very message that shows the gap: a moment later a new leader with a longer log might have
fed it, and counted it.

| Option | Verdict |
| --- | --- |
| Delete the tables and keep running | Followers read their rows to sign, and a new leader may send entries to apply. |
| Empty the rows and the log in place | The commit index would go backwards in the applier, the compactor, the gate and the leader's record of the follower. None of that is in the model of R11. |
| Exit, and start empty | The first choice. It is the path that damage takes, and an empty replica is a case that the model covers. It needs a supervisor. |
| **The same within the process** | Chosen once every slow copy of a zone had to do it. The replica is closed and opened again, with a new start id. |

By files, on a disk of 972 MiB, a zone's follower with 564 MiB was away for five minutes, and then needed a copy of 601 MiB. It exited once, and served
7 s later.

The test of that path found an older bug, in one run of several. An empty log that was reopened noted term 0, and kept the note through a copy. The entries that
followed then seemed to be of term 0, and the replica stopped as if its leader had lost commits. Any empty replica that restarted during its copy could meet it.

## Room for compactions

A follower with 533 MiB on a disk of 918 MiB missed 100 MiB of big states. It needed no copy, and still filled its disk at every start. We suspected
the log that it was sent. Listing its files ten times a second showed 92 MiB of log, and one compaction that had written 253 MiB and was not done.
A compaction keeps its inputs until it ends. Every batch spans all keys, so level 0 is merged with the whole of the next level, which RocksDB
lets grow to 256 MiB. And a purge went in steps of 1,600 MiB, which is all of a zone's states.

RocksDB alone, with our options, took 900 MiB of states and then a purge. A second load was 3.5 GiB, a quarter of it under random keys. All are MiB, from one run each.

| First level, table, step | Extra disk while writing | While purging | Second load: extra disk | Written by its compactions |
| --- | --- | --- | --- | --- |
| 256, 64, 1,600: RocksDB's defaults | 351 | 772 | 402 | 11,612 |
| 256, 64, 128 | 321 | 229 | | |
| 128, 64, 128 | 168 | 129 | | |
| 128, 32, 128 | | | 267 | 10,569 |
| **64, 32, 64** | 102 | 127 | 151 | 14,574 |
| 32, 32, 64 | 123 | 62 | | |

We chose the smaller need for disk, at a quarter more writing by compactions. The follower now catches up, and uses at most the 702 MiB that a live replica does.
The need is about constant, so it is under a tenth only of rows over 1.5 GiB. It is more if a burst outruns compaction, since level 0 is merged whole.

On 8 cores, in two runs each, a drain of 150,000 took 12.5 and 14.7 s before, and 12.3 and 14.2 s after. Its disk a move rose from 619 and 653 B to 787 and 830.
A saturated sink paid 132,000 to 138,000 a second either way. Its first payments' p99 was about 1 s before. After, it was about 3 s in the first, cold 20 s, and 0.7 s in the next.

RocksDB's `SstFileManager` can put off compactions that do not fit. We did not try it: level 0 would grow until writes stall in silence, and erased states would stay.

## A sink's replica, beside its payments

`SinkBenchmark`'s loads `outage` and `rebuild`, once each, with three replicas and the load on one 8-core virtual machine. Payments kept their 33,000 a second in every 20 s, and an advance's p99 was at most 47 ms.

| The follower | Jobs | Ledger before | Voting after its start | Fetched, MiB | Its most disk, against the other follower's, MiB |
| --- | --- | --- | --- | --- | --- |
| Away for two minutes | 500,000 | About 0.4 GB | 10.8 s | 521 | 914, 1,181 |
| The same | 500,000 | 4.7 GB | 8.1 s | 529 | 5,279, 5,698 |
| The same | 2 million | About 0.6 GB | 11.5 s | 533 | 1,065, 1,164 |
| Empty | 500,000 | 5.4 GB | 21.9 s | 5,227 | Not known: a file that was renamed or linked counted twice |
| The same, counting each file once | 500,000 | 1.6 GB | 9.3 s | 1,567 | 1,560, 1,671 |
| Empty, copying rows | 500,000 | 1.0 GB | 9.9 s | 955 | 897, 1,017 |
| The same | 500,000 | 4.4 GB | 28.7 s | 4,223 | 4,107, 4,255 |

The first five rows copied files. Rows come at about 150 MiB/s here, where files came at 240: that is the price of the second answer.

The one that was away is fed from the log, so it fetches what it missed whatever the ledger's size. The others pay for that: they keep those 520 MiB of log meanwhile, which is a tenth only of a ledger of 5 GB.

## Scrubbing

One table at a time, at 31 MB/s, each once a day. A table's time of modification says when it was last checked, so there is no cursor to store, and a
replica that restarts often still reaches every table. Only that table is linked meanwhile: a checkpoint would keep erased states on disk for the whole pass.

## What is left

- Only the leader pins its log for a member that is catching up by it. After an election the new leader has a quarter of its free disk, or 150 s in a zone.
- Copies are not paced.

## Erasure outranks a copy

The promise is that an erased state leaves every file in five minutes. Reading the code against it found five places that kept one longer.

| Where | For how long | Now |
| --- | --- | --- |
| The log, pinned for a member that is copying | An hour with no progress, and for ever with a little | A pin raises the disk budget, and no longer the age |
| The source's hard links | The whole copy | There are none. At first a zone's copy ended after 75 s, and went on from newer files |
| The adopted rows | Until the next purge | The copy is purged every 150 s as it arrives, and keeps that clock |
| The copying replica's own outdated rows and log | The whole copy | Dropped after 75 s |
| `damaged/` | For ever | Erased once the replica has caught up and knows a leader. A report, the vote and RocksDB's log stay |
| A removed replica | For ever | Erased as it exits |

Damaged files were kept for two reasons: they may be the last copy, and they show what failed. The first ends when the site has rebuilt the replica.
For the second, the report has the error, which names the file and offset, and every file's size and time. Encrypting them would only move the problem to the key.

## What a review found

Each has a test that failed first. The first two were found by reading, and the third by `lost-disks` on a build whose replicas dropped their data at once.

- **A long comparison could not keep up.** An answer carried 192 KiB of newly written rows, and there is one answer for each 16 MiB compared. A site that wrote more than 1.2% of the speed of comparing built a backlog of keys, and at 32 MiB the copy began again from the first row. So a big, busy site could never finish, on any link. The tests had small databases, whose comparison is one answer. An answer may now carry 8 MiB. Leaving out keys that are still to be compared would also help, but not with writes behind the comparison.
- **A copy that failed kept erased states.** It begins as links to the old data, so dropping that data after 75 s erased nothing until a comparison got through. Now, once attempts have failed for 75 s without finishing one, the copy empties the tables that hold states, and must fetch them again.
- **Dropping data could stop a site.** With one replica far behind and another on an old disk, both dropped theirs. Most were then blank, so neither got a floor, and the site waited for an operator though its leader had everything. A replica now remembers where its dropped log ended, and counts as blank only if no voter's log goes as far. Never counting it would let a site start from nothing, had it lost that leader's disk too.

One delay is left. States sort after history, so a replica that was away keeps erased ones for as long as one comparison takes, which grows with its rows. Emptying them on a timer would have cost a zone with big states all its progress at each attempt. Comparing those tables first would end it.
