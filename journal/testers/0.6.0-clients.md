# Custody 0.5.0: clients and connectors, and five more records

Commit 331b0fd0. Each find has a script that runs the unchanged programs as separate processes, and a note of the same name with its cause and fix. None has been run against a fix.

## Finds

| Script | Rank | Promises | What happens | Runs; control |
| --- | --- | --- | --- | --- |
| `repeated-skip-drops-another-instruction` | 1 | P22, P63, P183 | A recovery of the sink gives an unshipped instruction's number to another. A `job skip` that is waiting, or is repeated after exit 3, removes that acknowledged one, with exit 0 | 3 of 3; 1 of 1 |
| `standby-answers-a-query-with-older-code` | 1 | P75, P78 | A standby with only version 1 takes over a job at version 2. `job query` has version 1 read that state, with exit 0. It is narrow, and no payment is wrong | 2 of 2; 1 of 1 |
| `sleeping-job-fails-on-an-inbox-it-never-had` | 2 | P63, P67, P68 | **No fault.** After `SleepUntil` the step is first computed with an empty inbox. A throw or a negative amount there fails the job, though its instructions were acknowledged in time. `job retry` mends it | 2 of 2; 1 of 1 |
| `payrolls-hold-up-delivery-of-other-jobs` | 2 | P130 | **No fault.** Four jobs with large steps fill the deliverer's memory. None is delayed, and another job's payments wait 70 s and more | 2 of 2; 1 of 1 |
| `second-version-fails-jobs-beside-an-old-sink` | 2 | P172, P175 | **No fault.** In a rolling upgrade, a worker that also has a jar of version 2 fails every job of that kind while the sink's leader is 0.4.1 | 2 of 2, and a record; 1 of 1 |

The first four came from reading, and the last from a record.

## The records

They have 197,971 requests and 367,642 payments. None has a payment or an acknowledged instruction that was doubled or lost, or a forked lineage, apart from the steps that R40 leaves unknown. Each broke the check for R59.

| Seed | What was played | Requests | Payments | Other checks broken |
| --- | --- | --- | --- | --- |
| 92001 | A large drain under faults, a takeover by silence, the archive, and a search of the disks | 84,062 | 107,311 | None. The disks were clean 106 s after the last move |
| 92002 | Two shards. A storm, and the write-off of a running zone with no standbys | 20,754 | 39,985 | None. The list of 96 jobs was exact, and the same after the zone came back |
| 92003 | An upgrade from 0.4.1 in which each site goes back once, then a takeover, then a lost sink | 35,862 | 81,900 | Two by R5. R40: 707 of 822 steps were unknown |
| 92004 | Three shards. A write-off beside standbys, with the log away, dead workers and a cut-off leader. Then a lost shard | 20,419 | 82,650 | R40. The recovered shard's schedules were 1,045 ms later, which looks like R22. One by the load, which never resumed a job that it had paused in the lost zone; that is mended. 94 jobs were taken over, and one new job was stranded (R61) |
| 92005 | The upgrade amid storms, and then a write-off | 36,874 | 55,796 | Three by R5. One by the last find |

All but the first also had `job import` and `job send --file`, killed at random and run again. Each cluster had four cores, so no record judges speed.

## The checker

`history.patch` is against 331b0fd0, and includes the patch of the earlier round. It adds the steps `write_off` and `upgrade`, files of jobs and instructions, and eight checks, 114 in all. Each new check failed on a doctored record.

- These checks were taught what a write-off allows: stranded jobs, and no bound on a wait that involves the lost zone. That zone's own answers are no longer judged. `job list` may leave a stranded job out.
- In an upgrade, a leader of 0.4.1 may list no ids, an older job's tag comes from its name, and a move may be refused while the zones accept version 2 one by one.
- Nobody can list a stranded job's skips, so the checker takes them from their acknowledgements.
- `--spoil` missed four to six older checks on the records 92002 and 92004, mostly since it aims at the zone that they write off. It missed `a_sealed_job_pays_nothing` on 92003, which was not traced.
- The write-offs used `--force`. The search of the disks ran to its end only in 92001, with no write-off or upgrade.

## The promises

| Verdict | Ids |
| --- | --- |
| Broke, by a new find | P22, P63, P67, P68, P75, P78, P130, P172, P175, P183. P82 by reading |
| Broke, as is known | P25 (R59), P117 and P133 (R40), P138 (R5), P6 (R22), and P91 for a new job (R61) |
| Held in the records | B1 to B6, B8, B9, B11 to B13, P1 to P5, P10, P14, P17, P19 to P21, P23, P26, P36, P37, P48, P49, P52, P54, P64 to P66, P71 to P74, P76, P87, P92 to P95, P97, P102 to P105, P114, P115, P124 to P126, P129, P131, P132, P134, P135, P140, P142, P146, P148, P157, P165 and P169 for good files, P171, P173 for single replicas, and P174. The records did not show the first four finds |
| Only read, with nothing found | The HTTP front (P34), the Java client's sessions and moves (P24, P35), the feed to PostgreSQL (P136), and the deliverer's turns (P127, P128) |
| A record cannot decide | B7, B14 to B19, P7, P13, P31, P57, P58, P83, and P149 to P164 but P157 |
| Not tried | The rest. Among them are P101's silence, restored zones, wrong clocks and the upgrade with a stop |

## Leads

All are by reading.

1. A live job's deadline step is computed early: by a hundredth of a long sleep, and after a day's pause. A job that uses `Await(…, Instant.MAX)` and takes its first instruction may so fail once it has been paused for a day. The Node example does it every 10 minutes.
2. `job skip` looks for a failed job only once. A worker that was woken with the instruction may fail just after that, and stay failed.
3. A write-off's list says "311 to 314 (1 skipped)", and nobody can then learn which, since the history is refused.
4. The manual's `delivery answers --json` also saves answers that wait in an inbox. If such a job is retired before `dismiss --file`, its answer is dismissed though nobody acted on it.
5. `JobClient.query`, `pause` and `skip` wait out their timeout at a dead zone, though the job has been taken over. Only `send` follows it. The history of a job that ended in a written-off zone waits likewise.
6. Over HTTP, `GetHeads` shares eight turns with `ListPayments`, which holds one for 2 s while the log is away. A few readers may so hold up every sender.
7. A sender whose federation file lacks a new zone is refused once its job moves there. "Add a zone" does not name senders' files.
8. No record has the Java client as its caller, the Node worker, or workers of 0.4.1 beside finalized sites.
