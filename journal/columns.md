# Jobs in columns

**Problem.** A cold drain of 150,000 small jobs should be twice as fast as batched etcd on 32 cores, and as fast on 6. A prototype drained three times as fast as the product.
It held jobs in arrays by slot, made one pass for each batch, appended history to a file, and wrote rows after the burst. We asked what each of those four would give the product.

**Together they are worth far less than three times. Two were built in part, and two were not.** The prototype also has no Raft library, QUIC, resends, policy or off-site log, and it has far less code to compile.

Figures are from `custody scenario cold-drain` and `drain`, on 20 cores of a busy virtual machine, with async-profiler. Identical runs differed by up to a quarter, so each gain is taken from its own frames.

## Where the CPU goes

| Share of all processes' CPU | Cold | After 20 s of lone moves |
| --- | --- | --- |
| Compilers | 31% | 17% |
| State threads, while they have a thread of their own | 12% | 14% |
| Sockets, TLS and Raft, and the state's other turns | 15% | 18% |
| Decoders: parsing, proofs and hashes | 8% | 11% |
| UDP | 8% | 10% |
| Collectors | 7% | 7% |
| RocksDB and its writer, with the sink's | 11% | 14% |

Applying entries, on all nine replicas of the zones, is about 7%. That is all that a new layout of the job table could touch directly. Within it no method has a tenth, but for finding the job.

## What was tried

| Change | By itself | Kept? |
| --- | --- | --- |
| **No rows until the burst is over:** batches of 64 MiB and a log of 256 | 4.17 and 3.68 s became 3.53 and 3.22, and CPU fell by 12 and 11%. Part of that work only comes later | No. A zone of 50,000 jobs has no room for it under 512 MiB, and a busy sink would replay eight times as much at a start |
| **The same within bounds.** A batch may take 190 bytes for each job, from 9 to 32 MiB. In its first 5 s a segment may grow to 128 MiB | At the sender's three replicas, in samples of 2 ms, two runs each: storing half-way moves 129 and 103 became 25 and 29, and the writer 554 and 462 became 310 and 341. The whole drain took 3.69 and 3.86 s before, and 3.32 and 4.21 after, which shows nothing | Yes |
| **The index and the order of jobs in arrays by slot** (`ActiveJobs`), in place of a linked map | A million jobs with UUIDs: 446 bytes each became 425. Growing the index stalls for 15 ms, not 45. A full collection takes 295 ms, not 365. Finding a job is no faster, and with consecutive ids it is slower, since Java's own hash kept those together | Yes. Slots also let a leader walk the table over several turns |
| **One pass for each step of finding a run's jobs,** so that cache misses overlap ([patch](patches/prefetch-a-run.patch)) | Switched off in one replica of each zone: finding took 60 samples there, and about 42 in the others. Applying as a whole did not differ | No |
| A move's outcome uses the job that the leader has, and does not read its row again | Under 3% of the sending leader's turns | Yes |

## Not built

| Option | Most that it could give | Why not |
| --- | --- | --- |
| Every field of a job in a column | Perhaps 40 of its 425 bytes, by arithmetic. Hashes, numbers and the id are most of a job, in any layout | A move touches most of one job's fields at once, so columns would cost more cache lines. [The second round](job-table.md#the-second-round-jobs-that-change-in-place) judged the same |
| History in an append-only file | About 3% of the CPU, estimated from RocksDB's share | It would lose LZ4. [Value files](state-store.md) could hold it, but each sweep reads every pointer, so it would need files that are never swept |

**Wrong guess.** We expected the arrays to make finding a job quicker. The misses are in the job, its id and the index alike, and a keyed hash scatters ids that the old one kept together.

## What is left

A cold drain is bound by compiling, and then by the sending leader's state thread, at 8 to 9 µs a job. Applying is a third of that. The rest is the leader's own steps: choosing, stopping, packing, and taking two answers.
