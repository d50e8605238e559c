# Custody 0.6.0: clients and tools, a second test

The second tester of the clients and tools (a model) had an hour with commit 49970280. Each find ran on the unchanged programs, as separate processes. None has been run against a fix.

## Finds

None needs a fault. The control of each passed in one run.

| Bug | Rank | What goes wrong | Cause | Runs |
| --- | --- | --- | --- | --- |
| `upgraded-worker-scans-an-empty-class-path` | 1 | A job finds classes in its own jar with Guava's `ClassPath`. On the upgraded worker it finds none, and pays 999 for 100. `status` passes | `JobLoader` is a `URLClassLoader` whose `getURLs` lacks the job's jars | 2 of 2 |
| `upgraded-worker-misses-a-folders-files` | 1, narrow | A job asks a `Class-Path` folder for `./fee.txt`, or lists a subfolder. The upgraded worker gives null, and the job pays by its default | `JarCopy.pack` keeps only files, under exact names | 1 of 1 for each way |
| `resaved-times-pay-twice` | 1, narrow | Keys that are times come back as `01/10/27 09:30 AM` or `9:30`. 600 is paid of 300. The second file was written by hand | `CellValue` knows neither form | 2 of 2 |
| `a-query-stops-its-jars-jobs` | 2 | One query asks for a bundle that only another kind's jar has. All 20 jobs of its jar fail, and `job retry` does not help | A query sets the loader's lasting `refusal` | 2 of 2 |
| `upgraded-worker-refuses-a-class-path` | 2, narrow | A manifest names a `.pom`. The upgraded worker exits with 2 | `GivenJars` copies each named file as a jar | 2 of 2 |

## What was run

Each cluster had four cores of a busy machine, so nothing here judges speed.

**A record of the upgrade from 0.5.0.** It used a copy of `lab/promises/history` in which live jobs, standbys, delivery and the archive run from the start. One zone's replicas and the sink went back once.
The sink and one zone were finalized while one zone's replicas and another's workers still ran 0.5.0. Then came a storm, a takeover and the loss of the sink.
It has 60,080 attempts, 50 faults, 5,141 seals and 146,674 payments. No payment was doubled, and no lineage forked. Three of 114 checks broke:

- The recovery made 98 schedules later by 1,079 ms. That is known.
- A zone's own API calls a paused job running. The manual says so.
- 93 of 374 steps in doubt had no amounts. They were of 22 jobs. All but one of those had just been in the zone that still ran 0.5.0, which has that bug. The other was retired before the recovery, which is known.

**A second record** had two shards, one of them on 0.5.0, and one zone on 0.5.0. After a storm, a finalized zone was restored from a backup of 0.5.0, and recovered.
It has 31,042 attempts, 28 faults, 1,587 seals and 211,080 payments. No payment was doubled, and no lineage forked. Five of 114 checks broke:

- One is that of the paused jobs again.
- The sender was refused after the restore, as the manual says. The harness does not allow it again, so I did that by hand.
- Two concern drains. While the zone ran on its backup, a drain and an undo finished without naming three jobs that the zone held after its recovery. **That was not traced.**
- 80 requests to move broke the bound of 30 s. The longest took 38.6 s with no fault, though no seal waited over 2.7 s. The machine was overloaded, and the client may have been the cause. **That was not traced either.**

**A journey from 0.4.1,** with three zones, two shards and 1,200 jobs. It went to 0.5.0, to this release, back to 0.5.0 and forward again, each time with a stop. Keys were rotated and payments archived on the way.
Two leaders were killed just after the sink was finalized. Then a shard was recovered, and two zones were lost. Four runs of `check-backup` and three audits passed. Both exports of all 1,200 lineages verified with this release and with 0.5.0. It ran to its end once. Its one failed command was the script's own mistake.

**Four Node workers,** with 40 loans and 10 nettings, under eight faults and the loss of the sink. All 7,090 payments were right, and 112 of them were in doubt, with amounts. Each of 900 instructions counted once. One run.

**Files.** 8,000 instructions with numbers as keys went to 400 jobs during a drain, and were sent again. Each was paid once, in order. Ended, unknown and plain jobs refused only their own rows.
9,000 jobs were imported beside a frozen standby, and the command named them as unprotected. Ids with zeros or a plus were refused among 2,500 jobs.

## Seen once, with no script

- With the log away, `job list --zone` shows a pause that is not shipped, and exits with 0. `job show` declines to. `lineage show` shows it too.
- With one shard dead, an import of ids that are numbers creates nothing, even for the other shard.

## Leads

All are by reading.

- A class's `CodeSource` names the jar on disk. A job that lists its jar by that reads a replaced one.
- A manifest's own attributes, and a resource's length by its URL, change with the upgrade. The upgrade steps name neither.
- A version 2 that drops an optional file fails while version 1's jar is loaded, and an upgrade cannot be undone.
- Only the jars of versions that were given earlier make a job fail. A file in a later one is silently missing, though the changelog says otherwise.
- The Node worker keeps a state with its newest mark, and not with that of the reply. A late reply from a lost sink could so pass for shipped.
- `ledger recover` now needs the shard's root key in its backup. That was not tried on data of 0.2.0, which had no such key.

Not tried: the HTTP front's limits, the Java client as the caller of a record, faults of PostgreSQL beyond those in the storms, and `check-database` on forged rows.
