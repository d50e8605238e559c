# The sink's speed

**Problem.** One Raft group takes everything: 33,000 payments a second from 2 million jobs, and in a drain
300,000 records and 150,000 first payments as fast as zones can send them. All of it is decided on one thread,
and the ledger is never trimmed.

The figures are CPU time on a 32-core EPYC VM that other work kept overloaded, so they are upper bounds.
`LedgerBenchmark` (in history, "Measure the embedded ledger's cost as it grows") applied payments of 2 million
jobs in scattered order to one replica's rows, without Raft or sockets.

## The first layout did not last

Jobs were read from RocksDB, and payments were keyed by job and step.

| For each payment | First layout, 256 MiB of block cache | Now, 32 MiB and the job cache |
| --- | --- | --- |
| CPU on the loop | 22 µs | 4.2 µs |
| CPU of the process, the benchmark's own included | 42 to 45 µs | 17 to 22 µs |
| Bytes written, at 2, 4 and 6 million payments | 734, 871, 1,397 | 590, 754, 1,092 |
| The same, from 8 to 24 million | not run | 941 to 1,033, with no trend |
| Memory from 2 to 24 million | not run | flat within 2%, with the 2 GiB heap touched |
| Opening the rows | 22 ms at 6 million | 33 ms at 24 million |

At 22 µs the steady load alone took 73% of the loop. Two changes fixed it, both in "Append payments by
sequence, and keep the sink's jobs in memory".

**Jobs are cached whole.** Each pays once a minute, in turn, which is the worst case for a cache that holds
only some. A `HashMap` of messages was the obvious choice and was not built: it would be over ten million
long-lived objects, with one row in 60 replaced every second, and a full collection would outlast the 400 ms
election timeout. `RowCache` keeps the encoded rows in a few large arrays and rewrites them in place. It fills as jobs
are read, so a start takes no longer, and followers are warm because they apply every entry. A replica that
has just started pays the old price for a minute.

**Payments are appended.** Keyed by job, each lands in the middle of all history, which compaction must rewrite
for ever. Keyed by sequence, old files are left alone. A payment links to its job's one before, and every
64th step is indexed, so finding any step takes at most 64 reads, and a repeat of the last one takes one.
Readers gained too: they can follow the ledger from the last sequence that they saw. The periodic rewrite of
all files, which erases job state in zones, is off at the sink.

That order had a cost that was not foreseen. A reader slower than the payers never reaches the end, and a
drill on a saturated sink was still copying after three minutes. The client and the drill now stop at the count
that they saw first.

## A backlog fed itself

With the sink starved of CPU, a profile put a third of the loop in looking up steps that were already
paid. Workers resend a batch after 750 ms, each copy joined the queue, and that made the next batch slower.
A resend now shares the answer of the request that is still waiting (`Payers`). The sink still logs a copy
that arrives after the answer has left.

## A drain

Advances and payments wait in separate queues, and each entry takes up to 128 KiB from both. One of the four
entries in flight is kept for advances, so they wait for no queued payment, and payments never starve.

Moving 150,000 jobs in bundles of 500 (each Seal twice, its Admit and a first payment) took 1.6 to 1.8 s of
the loop, and 0.6 s of the thread that hashes and checks proofs. The aim was 1.5 s. The profile is flat:
reading the job cache 28%, noting rows for the writer 24%, writing the cache 13%, signatures 8%.

## When to shard

These limits are worked out from the costs above, not measured on a cluster.

| Limit | Reached at about | Halvard today | 20 million jobs |
| --- | --- | --- | --- |
| The loop, kept half idle for drains and latency | 120,000 payments a second, or 7 million jobs | 33,000 | 333,000: three shards |
| Compaction, at 1 KB written a payment | a disk's 250 MB/s at 250,000 a second | 33 MB/s | 333 MB/s |
| The job cache | memory: 150 bytes a job | 300 MB | 3 GB |
| Disk, at 130 bytes a payment before compression | | 370 GB a day | 3.7 TB a day |

Disk comes first in practice: rebuilding a replica copies the whole ledger, and nothing archives old payments
yet. They are in files of their own key range, so that can be added without changing the rules. Sharding is not
built. No rule involves two jobs, so shards by job id would need only routing, and a sequence for each shard.
