# Dealing with a worker's jobs in groups

**Problem.** In 0.3.1 a dead worker's 500,000 jobs took 33 s to pay again on 6 cores. The floor is 12 s, and the target 5.
A new leader also visited every job in one turn, and at 1.5 million its followers called it silent.

**How it was measured.** One zone has 500,000 jobs of 256 bytes that pay each minute. Its three replicas, the sink's three and the worker share 6 cores of a busy machine.
The worker is killed, and another is started at once. The time runs until the new worker has logged that every job has replayed and the sink has confirmed it. The first 3 s are the worker's timeout.

## What each change gained

Each row adds to the one above. A figure is one run.

| Change | Seconds | CPU seconds, all processes |
| --- | --- | --- |
| None (with a profiler attached) | 31.5 | 123 |
| A paced sweep, 512 jobs to a command, and no row of its own for a Reassign | 21.1 | 101 |
| Trials of up to 4,096, a direct read of the last payment, the worker's new windows, and more free heap on the worker | 16.3, 17.0 | 81, 84 |
| 2,048 jobs to a command, and 45% of a zone's heap free | 14.8, 14.9 | 71, 73 |
| 35% free, with all other work of that hour | 18.9, 19.1, 19.9, 20.7, on a far busier machine | 78 to 90 |
| 0.3.1, straight after the last of those | 32.8 | 124 |

More free heap alone, on the second row, gave 19.2 s, and 17.8 s with a young generation of 150 MiB. The other changes within a row were not timed apart.

**The floor is missed.** The time is 3 s plus the CPU divided by six, so 12 s needs 54 CPU seconds. What is left is flat:

| Where | CPU seconds |
| --- | --- |
| The worker: collecting 6, compiling 3, its loop 4.6, UDP 2.6, steps 2 | 23 |
| The zone's leader, and each follower. A quarter of a follower's is RocksDB's compactions | 12, and 6 |
| The sink's leader, and each follower | 14, and 5 |

That includes about 120,000 payments that fall due meanwhile.

## The design

- **One sweep** (`Sweep`, `JobCursor`) reviews all jobs after any change among the workers, a slice in each turn. It slows down while 12,288 jobs are on their way.
  Before, all 500,000 Reassigns were queued at once, and only 11,000 jobs had started after 17 s.
- **A command names a group of jobs,** but each job still gets a Reassign record. So lineages, verifiers and the sink are unchanged.
- **A list of jobs is taken in page by page** (`JobLists`). Beginning a list raises a number that outdates all of the worker's placements, with no visit to any. The worker makes each page as it sends it.
  After a leader was killed, the slowest read fell from 550 and 789 ms to between 45 and 200 ms. All jobs counted as running after 0.7 to 1.2 s, and 1.5 s before.
- **A group on trial is 1/128 of the zone,** from 512 to 4,096 jobs. If one of them kills the next worker too, they are all tried one at a time, so the group cannot be much larger.
- **A worker acknowledges every 8 MiB of Starts.** With only the inventory each 500 ms, the zone's limit of 48 MiB allowed 96 MB/s by arithmetic. That is less than a drain's uplink.

## The heap

With 15% of a big heap free, G1 is always over its threshold for marking. Marking was 31% of a zone replica's CPU, and 23% of the worker's.

| A zone's flags | Marking, CPU seconds on the leader | Peak memory of a replica in `MemoryIT`, MiB |
| --- | --- | --- |
| 15 to 30% free, young generation of 48 MiB (0.3.1) | 5.7 | 627 |
| 15 to 45% free, young generation of 30% | 3.7, 4.1 | Not run |
| 45 to 55% free, young generation of 30% | Under 0.8 | 1,152, which fails |
| 35 to 45% free, young generation of 48 to 96 MiB | 2.0 to 3.3 | 723, and 1,058 beside the whole test suite, which fails |
| 25 to 35% free, young generation of 48 to 64 MiB (kept) | Not run, nor was the dead worker | 731 to 750 in three runs, two beside the suite |

A replica with 50,000 jobs peaked at about 410 MiB with both the first and the third. With 500,000 jobs, the third cost 200 to 280 MiB more than the first.
The limit is now half of the machine's memory, and at most 8 GiB. Regions stay at 1 MiB, since the JVM would otherwise size them by that limit.

## Turned down, by reasoning alone

- **Fencing the worker, and keeping each job's epoch.** That is one command and one call to each shard, and would save about half of the CPU. It is the only way that we see to the target.
  But an epoch would then have several workers in turn. R7, the audit and the drill's checker rely on one, and lineages would no longer show a change of worker.
- **Digests of groups, in place of the list.** In a drain, tens of thousands of jobs are on their way at any election, so nearly every group would differ. Pages would still be needed, as they are for workers that follow the documented protocol.
- **Replaying the jobs that are due first.** The zone does not know due times, so the sink's answer would have to bring them. It would make payments less late, and save no work. It is the next thing to try.
- **Dropping a worker as soon as its stream closes.** It would save under 2 s. But a live worker also closes its stream, and a wrong guess costs a Reassign of every job.

## What still visits every job

A new leader makes one pass for each shard, and one more, to find unconfirmed records. A deposed one clears its notes. Drains, evictions, previews and write-offs copy or filter the list of jobs when they begin.
These only read a field or two of each job. A worker that sends no pages still has its list taken in at once.

## A second attempt at the floor

Two changes were kept:

- **The sink confirms a replay from memory** (`Fingerprints`). Each replay had cost its loop a random read of a page of payments. That was over half of the loop in a takeover of a million jobs.
  The hash is not stored, so a replica that has restarted reads the ledger until the job next pays.
- **A worker whose stream has ended gets half of the timeout.** A live one dials again within a second, so this is less of a guess than dropping it at once.

These are three alternating runs, each on 6 cores of a 32-core machine whose other cores ran other clusters. Each run kills two workers in turn. The second successor, in both builds, had a heap that grows for frequent pauses.

| | Before | After |
| --- | --- | --- |
| The first death, s | 26.1, 23.1, 21.9 | 19.4, 19.0, 15.8 |
| The second death, s | 18.8, 16.6, 16.5 | 17.6, 16.9, 15.1 |
| CPU of the sink leader's loop in the second, s | 8.7, 7.4, 7.4 | 4.9, 4.7, 4.1 |

By arithmetic, the timeout gains 1.5 s and the fingerprints half a second. A later run of the same changes took 16.3 and 14.2 s. **The floor of 12 s is still missed.**
It needs 63 CPU seconds, and the best run used 77: 25 on the worker, 26 in the zone and 24 at the sink. Across all of them, compiling is 8, collecting 12 and compactions 8. Huge pages, compact object headers and a first heap of 1 GiB on the worker gained nothing that we could see.

Fencing a worker with one entry would save most of the zone's share and half of the sink's, which by arithmetic would just meet the floor. It was not built, for the reason above. The worker's 25 s alone rule out the target on 6 cores.

### Restarting the due jobs first did not clearly win

[The patch](patches/due-jobs-first.patch) asks the sink which jobs are due within 15 s, and reassigns those first.

| Two deaths each, 600 jobs sampled | Without | With, on busier cores |
| --- | --- | --- |
| All replayed, s | 16.3, 14.2 | 26.5, 20.7 |
| Lateness meanwhile, p50, s | 2.3, 0.8 | 0.2, 0.1 |
| The latest payment, s | 14.5, 12.6 | 13.6, 10.4 |

With 120,000 jobs, and both builds on the same four starved cores, the latest payment was 39 and 17 s late without it, and 31 and 19 s with it. So it is left out. It deserves a run on a quiet machine.

### Every answer, checked

A drill, with that patch, killed the worker of 500,000 jobs twice. During the second reassignment it killed the zone's leader, and then the sink's.
All promises held in 1,500,002 records and 1,363,967 payments. No payment was doubled, lost or early, and the latest was 17.5 s late.

### Big states

A standby that took over a zone read 96 MiB of states in one turn, and its followers called it silent. A turn now starts 4 MiB of states, and defers the big ones that remain.
