# The off-site log

**Problem.** 0.3.1 noticed a restored sink only if a zone, a worker or the database had a newer mark. Restore them all, and it paid the lost steps again. A destroyed sink could not be brought back at all.
Both need a record that is outside the sink, and that is complete for every payment on which money has moved.

**Decision.** A shard's leader ships its committed entries to numbered files that can each be created once. The database and `ListPayments` get a payment only once it is shipped. Unless a number is given, the options below were weighed by reasoning and not built.

## Where a new leader finds the unshipped entries

The storage may be away for a day, across elections and replaced replicas. The log must still have no gap.

| Option | Verdict |
| --- | --- |
| Hold Raft's compaction back until entries are shipped | A replica that was rebuilt from another's rows has no old log, and may lead. The simulator has no Raft log to check it on |
| Keep a tail in memory, and take a new backup when it overflows | Readers would wait for hours after an outage of minutes |
| Ship changed rows | More bytes than the entries, and no mark covers them |
| Keep each entry as a row until a later entry says that it is shipped | Chosen (`Outbox`). Copies, checksums and repair already work on rows |

Rows would write every entry twice. So the outbox is held back in memory, and a batch of rows stores only what is still unshipped then. It holds back 8 MiB at most.

## One rule for comparing, resuming and fencing

Each file carries the shard's mark at its last entry. The leader reads the last file, checks that mark like any other caller's, and creates the next file. After any failure it starts again.

- A deposed leader ships only committed entries, so a file that it slips in is true. The new leader loses the race, reads that file and goes on.
- A second copy of the sink has another history. Whichever copy loses a race finds a mark that it gave and lacks, and halts.
- **A listing proves nothing.** NFS caches directories, so a restored shard could see a log that ends where it does. The log counts as compared only once this leader has created the next file, which may be empty. That also proves that it can write.
- Before each file the leader checks that the one before is there. Otherwise storage that was put back under a running leader would get a file after a gap.

The directory makes a file by a hard link, since a rename replaces its target. The port has only what S3 has: a conditional create, a head, a read, a list and a delete.

## What is not shipped

- **Nothing while the gate is shut.** A restored copy would put its own elections in the log, and the true data could then never come back.
- **Entries that decided nothing wait for one that does.** The note that says "shipped" is itself an entry, and would otherwise cause a file for ever. A restore that loses only elections also does not halt.

A file also ends at the last entry that decided something. At first it took every entry, and [a restored copy's elections halted the true data](bugs/restored-copy-ships-its-elections.md).

Wrong guess: a change of `Trust.revision()` was taken for a change of a site, which should be shipped at once. But every new leader logs its own site again. So an idle second copy shipped its election, and halted the original. `ShipperTest` found that. The sites themselves are now compared.

## Starting a log

An unmounted directory is empty, so an empty directory must never be a new log. A call to the leader could start one, but a new shard would then wait for a call that needs it to serve, and `up` would need a second phase.
So `ledger init-offsite` writes a header with a random id, with no replica involved. A header with no entries shows nothing, and the gate is then [stricter than with no log](what-a-log-proves.md#an-empty-log). The shard begins the log once it serves and is finalized. The same act replaces a lost log.

## The backup

Every log begins with one, even an empty shard's, so there is one way to rebuild. Shipping does not wait for it, since a ledger can have terabytes. It counts once the log has reached its position.

The first plan was the snapshot that queries use. But RocksDB's snapshots are taken one at a time here, and closing waits for them. So the backup reads a checkpoint of hard links.
A leader abandons an unfinished backup by creating its manifest, empty. Its writer, which may still run, then cannot finish one whose parts were deleted.

## What "no step is paid twice" means

Workers and moves do not wait, so a worker may have heard "paid" for a step in the unshipped tail.

| The sink is restored to a point | Result |
| --- | --- |
| Before the log's end | It halts, whoever else was restored |
| In the unshipped tail, and a zone has a later mark | It halts when it hears that zone |
| In the tail, and nobody has one | It pays the lost steps again. No database or reader had them, so this is the first payment that moves money |

The database is given a mark that is in the log, and not the newest. A sink that is rebuilt from the log will therefore not be halted by its own database.

A list waits for the payments that were made before its call. Returning only what is shipped was simpler, but every program that pays and then looks would have broken. A page that is cut short always has a `next`, and an empty one is an error.

## Cost

`SinkBenchmark`, with 100,000 jobs and 33,000 payments a second, once each. Three replicas and the load shared 3 cores, on a machine at a load of about 100, and the log was on the local disk. So the times are rough. Each figure is of the third 20 s, and the run with the log also sampled its lag 20 times a second.

| | No log | With a log |
| --- | --- | --- |
| Payments a second | 33,016 | 33,016 |
| CPU for a payment, on each replica | 13.3 µs | 15.8 µs |
| An advance's p50 and p99 | 10 and 57 ms | 7 and 78 ms |
| Lag: p50, p99 and most | | 95, 250 and 349 ms |
| Files | | 99 in 20 s |
| Bytes a payment | | 103 |

That is 430,000 files and 290 GB a day, until backups are scheduled and the files before them are dropped. Folders hold 10,000 files, so finding the end takes two short listings.

## Why it is not the archive too

| | The log | The archive |
| --- | --- | --- |
| Holds | Requests, refused ones too. A payment's sequence exists only after a replay | Payments, by sequence |
| Bytes a payment | 103 | 74, in an earlier run |
| Files a year at the design load | 158 million | About 4 million |
| Lifetime | Until the next backup | For ever |

Reading one old payment from the log would take a replay from a backup. Writing payments into the log's files as well would make them about 70% bigger, and then no file could ever be dropped. Joining small files into big ones is the archiver that we have.
So the two share a directory and a setting, and not their files. In a directory the archive keeps its released form, a zip for each file.
In a bucket each block is an object. A zip there would need ranged reads, a zip reader over them, and three requests for a block. The price is a request for each block that is written.

## Checks

`ShipperTest` fails each call to the storage in turn, with and without the leader's death, and compares the rebuilt rows with the live ones byte for byte. Four seeds in five ship under storage faults, while a reader checks that it gets nothing early, twice or never.
These were each taken out, and a test failed: the cap on readers, the check of the last mark, the wait for the gate, and the check of the file before. No real NFS server was tried, nor a power cut.

## For recovery

[recovering-the-sink.md](recovering-the-sink.md) has the recovery, the schedule of backups and trimming. A backup starts again under each new leader, which will matter for terabytes.
