# Archiving old payments

**Problem.** At 33,000 payments a second the ledger grows 370 GB a day on each replica, and nothing was ever deleted. Yet an old payment is not only
history. A job is checkpointed every 100 steps, so one that pays monthly may have to replay a step that is years old. And an empty database is fed from the first payment.

**Decision.** The sink's leader writes old payments to a directory that all its replicas mount, and reads them there when it must. The log names each file,
with a hash for each block. The command only asks for this.

## Who writes the files

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| The command lists payments, writes them, and tells the sink to forget | The sink frees rows on a client's word. Replays and the feed cannot reach that directory |
| The same, but the sink keeps what a replay may need | It does not know where a job's checkpoint is, and the feed needs everything |
| Each replica archives to a directory of its own | A replica that is rebuilt from another's rows lacks what that one archived |
| The leader writes to a shared directory | Chosen. Clients, workers and audits need no change |

The path is a setting of the replicas and not an argument, so an operator's certificate cannot make the sink write elsewhere.

## The order of steps

1. Gather up to 32 MiB, one block a turn of the loop, stopping at the first payment that is too new or that the database lacks.
2. Write a draft, sync it, rename it and read it back.
3. **Every other replica reads it too.** The likeliest mistake is a path that is local on each machine. A majority would catch that, but not one replica
   without the mount, which would fail only years later, as leader. It also reads the file past the writer's cache, and shows that each replica can apply the new entries.
4. Log the file.
5. Log the freeing, 4,096 payments an entry, since each of 0.2.0's has its own row. Applying it frees nothing past the last logged file.

A crash before step 4 used to leave a file that nothing named, since the next call ended its file elsewhere. Deleting such files was turned down: after a restore from a backup, one may be the only trace of real payments.
Now the file's last sequence is logged before step 2, and the next call writes the same file again. Drafts are deleted after each file. A name includes the hash of the contents, so no sink can replace another's file.

Files are zips, because the JDK has them, they can be read a block at a time, and they will still open in thirty years. `ZipFile` does not check an entry's CRC,
and a CRC would not expose the wrong file, so the hashes are in the replicas: about 40 bytes for 1,000 payments.

## Reading

A mount can hang, so the loop never reads one. A read that lacks a payment throws, the payment is fetched into memory, and the read is repeated. A listing
waits for that. A replayed write hears `NOT_YET`, which workers already retry, so it holds up no other job in its request. The fetch follows the job's links by itself. Otherwise each
retry would get one link further, and finding a step could take 64 of them.

**Applying an entry must not depend on the archive,** since followers do not read it. One decision did read a payment: the due time after a step of 0.2.0.
The leader now logs that time. A logged repeat also reads one, but only its reply depends on it.

## Getting the disk back

Deleting a row only writes a tombstone. Zones already had their deleted key ranges rewritten, but suspect the whole table at each start, which here would be terabytes. The sink
knows where its deletions end, and says so.

`SinkBenchmark`'s load `archive`, once, on 8 cores that were also running drills:

| 2 million payments of 200,000 jobs | |
| --- | --- |
| Archiving | 31.5 s, or twice the design rate |
| The files | 141 MiB, or 74 bytes a payment |
| Listing them all through the sink | 61 s |
| A replica's disk at the end of that, and a minute later | 219 and 26 MiB |

## Checks, and what failed

`ArchiveTest` crashes after every step of a call. `SharedArchiveTest` flips each byte of a file and cuts it at each length. `ArchivedFeedTest` feeds an empty database from the archive.
`ArchiveIT` kills the leader three times while archiving runs, and then has a new worker replay archived steps. Power loss was not tried, nor a real network file system.

The first version asked each replica once. In `ArchiveIT` each round then took 25 s, which is the time limit for an answer: a replica that is restarting hears no messages. It now asks each second.

## Left

Record hashes (42 bytes a record), marks (18 bytes an entry) and the index of every 64th step stay in the replicas for ever: about 2.5 TB a year at the design load, by arithmetic, in place of 135.
Zones' own history is not archived.
