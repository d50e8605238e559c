# Catching up by difference

**Problem.** A replica that the log could no longer catch up copied all of the rows, from the first byte, into a scratch
directory beside its own. Any break began the copy again. It needed twice the disk. And the leader could discard the log that had to
follow the copy, so a big copy arrived too old, for ever. Rows over 256 MiB were checked only as they were read.

## What "difference" can mean on RocksDB

Each replica flushes and compacts by itself, so no two make the same file. A replica that was merely away shares nothing with
the source, and no listing of files can spare it the first copy.

| Option | Verdict |
| --- | --- |
| History in append-only files that are the same on every replica | The real answer: a replica fetches only what was written while it was away. It needs new storage and a migration. Not built. |
| Compare hashes of key ranges, and send the ranges that differ | It would spare most of a ledger, since payments are keyed by sequence. But both ends read all of their rows first, and append-only files would replace it. Not built. |
| Keep the log for longer | Already done, in a quarter of the free disk. It is the cheapest difference, and covers a reboot at the sink. |
| **Name each file by its contents, and fetch those that are missing** | Chosen. It makes the first copy resumable, and every later one from that source a difference. |

So a copy that arrives too old is no longer wasted. Its files are now the replica's own, the next round fetches only what the source has
written or compacted since, and the rounds shrink as long as the link outruns the source's compactions.

## The design

- **An id** is a hash of a file's name, size and last 16 KiB. A table ends with its properties, among them an id that RocksDB gives no
  other table. Hashing whole files would have the source read all of its rows before sending anything. A wrong match cannot
  pass: every block's checksum is checked before a copy is used.
- **The directory is the only record.** A file gets its name once it is whole and synced. A crash costs at most one table, about 64 MiB.
- **A copy sticks to its source,** for half a second for each file in hand and a minute at most. Turning to the next replica at each
  failure, as before, would throw everything away because a source was busy for a moment.
- **The leader pins its log** for a member that is in touch, or was copying in the last minute, in up to three quarters of its free disk. In a
  zone, [erasure comes first](#erasure-outranks-a-copy).

## One copy's worth of disk

A replica that needs a copy lacks an entry that the leader has compacted. That entry was committed by a majority without it, and they
hold everything before it too. So its own data protects nothing, and can go. It is still dropped only when the disk is short, since it is better than nothing
after a disaster. The decision is taken on Raft's thread, on the very message that shows the gap: a moment later a new leader with a longer log might have
fed it, and counted it.

| Option | Verdict |
| --- | --- |
| Delete the tables and keep running | Followers read their rows to sign, and a new leader may send entries to apply. |
| Empty the rows and the log in place | The commit index would go backwards in the applier, the compactor, the gate and the leader's record of the follower. None of that is in the model of R11. |
| **Exit, and start empty** | Chosen. It is the path that damage takes, and an empty replica is a case that the model covers. It costs one restart, and needs a supervisor. |

On a disk of 972 MiB, a zone's follower with 564 MiB was away for five minutes, and then needed a copy of 601 MiB. It exited once, and served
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

The one that was away is fed from the log, so it fetches what it missed whatever the ledger's size. The others pay for that: they keep those 520 MiB of log meanwhile, which is a tenth only of a ledger of 5 GB.

## Scrubbing

One table at a time, at 31 MB/s, each once a day. A table's time of modification says when it was last checked, so there is no cursor to store, and a
replica that restarts often still reaches every table. Only that table is linked meanwhile: a checkpoint would keep erased states on disk for the whole pass.

## What is left

- The first copy from a source is whole, whatever the replica already has.
- Damage to one table still condemns the whole replica, since no other replica has that file.
- Only the leader pins. After an election during a copy, the new leader has a quarter of its free disk, or 150 s in a zone.
- Copies are not paced.

## Erasure outranks a copy

The promise is that an erased state leaves every file in five minutes. Reading the code against it found five places that kept one longer.

| Where | For how long | Now |
| --- | --- | --- |
| The log, pinned for a member that is copying | An hour with no progress, and for ever with a little | A pin raises the disk budget, and no longer the age |
| The source's hard links | The whole copy | A zone's copy ends after 75 s, and goes on by difference from newer files. A purge is at most 210 s old |
| The adopted rows | Until the next purge | It falls due when the source's does. Purging at once was tried: it rewrote the tables, so the next copy was whole again |
| `damaged/` | For ever | Erased once the replica has caught up and knows a leader. A report, the vote and RocksDB's log stay |
| A removed replica | For ever | Erased as it exits |

Damaged files were kept for two reasons: they may be the last copy, and they show what failed. The first ends when the site has rebuilt the replica.
For the second, the report has the error, which names the file and offset, and every file's size and time. Encrypting them would only move the problem to the key.

The price is a limit. Each purge replaces the tables that hold states, so a copy converges only if the link carries those between two purges: about 2 GB at
100 Mbit/s. History is not rewritten, and may take any time. A replica that is down or copying still has its own outdated rows. Dropping those at once would cost a restart for every copy.
