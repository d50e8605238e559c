# Status of 0.5.0

This is how 0.5.0 stood at its release, with format 7. [The status](status.md) has today's. All testers and second readers are models.

## Open: money, answers or data

- [With no `--count`](bugs/import-pays-a-lettered-trailer.md), an import can pay a plausible row that is no job. Only a count can tell.
- Restores with `offsite=none`, or back to 0.3.1, can pay twice. This release's client [believes a restored sink of 0.3.1](bugs/new-client-believes-a-halted-old-sink.md).
- After an upgrade, a destroyed zone [takes its older records with it](bugs/older-records-die-with-their-zone.md). Its jobs pay on, but their lineages no longer verify. That breaks promise 3.
- After the sink's recovery, a few steps in doubt can stay `unknown`. The operator must work out their amounts.
- For a lost zone, the count of copies in `status` is only an upper bound.
- A thief of revoked keys could [forge marked history](revoked-keys.md) with the sink's help.

## What was checked

| Check | Result |
| --- | --- |
| [A record of real processes](promises/release-0.5.0.md), on the release's protocol | None of 91 checks broke, but a second reader found one too loose, on exit codes. It cannot decide promise 5. In an earlier run, large jobs paid again 36 s after every process had been killed |
| Seeds 1300001 to 1320000, on the release's core | One fails: [a zone's recovery does not end](bugs/recovery-waits-on-a-replaced-record.md). None doubled, lost or hastened a payment |
| [The scripts of old bugs](scripts-of-old-bugs.md) | 25 recent ones pass with their controls, one of them only with a tighter cut. Of 178 older ones, 166 pass, 8 pass once adapted, and 4 show known issues |
| [A newcomer](testers/0.5.0-newcomer.md) | Totals were exact through a drain, a lost zone and two lost sinks. Most paths had a wrong turn. The manual is mended, and no second newcomer has tried it |

## The floors

| Work | Met | Missed |
| --- | --- | --- |
| [A million jobs through 1 Gbit/s](where-the-time-goes.md) | 157 s, and 87% of the link. When sick, 78% and short stops | Stops (562 ms over), other moves (789), the latest payment (1.3 s), and CPU (180 ns a byte) |
| A fifth, on one machine | Time and bytes written. The share, in three runs of four | Stops, other moves and the latest payment, by 1 to 3.5 s. **These tails are worse than the joined tree's** |
| [The whole estate](whole-estate.md) | A drain in 166 s, and a takeover in 11. 200 zones start | No rate kept p99 under 500 ms in both runs |
| A million jobs taken over | 40 and 72 s | The standbys' own moves, in one run of two |
| A dead worker | 11.2 s for 500,000 small jobs | Over a minute with 9 GB of states |
| [The cold drain](cost-of-a-job.md) | | 1.0 to 1.2 times etcd's speed, and **slower than 0.4.1**. A leader peaks at 530 MiB |
| [Overload](patient-links.md) | A flood gets 96% of the peak | **Not cured.** `bad-day` stalled for 18.8 s on 32 cores, and collapses on 20. In `uneven`, a move's CPU, the memory, and p99 in one run of two |
| Lossy links of 340 ms | | A p99 of 417 and 420 ms, where the floor is 400 and earlier builds had 380 |
| [Delivery](delivery.md) | 260 ms at 20,000 a second | |
| The simpler rules | | About 460 lines went, where we wanted 1,000 |

Most of these are one or two runs, on hosts that withheld CPU unevenly, and none is of the last commit. Ten floors were [not measured](../docs/performance.md#not-measured-on-this-release).

## What stands in the way

- **A drain's tail** follows a receiver or a disk that turns slow. [A throttle](slow-receivers.md) shortened it on one machine, but took the million jobs to 203 s, so it is out. The sound receivers did not take up the slow one's share. Solve that first.
- **Overload** is mostly restarted JVMs compiling, on cores that the traffic already fills.
- **The cold drain** has [no flag left to try](cost-of-a-job.md).
- A handover back to a restarted leader costs 1.3 to 1.5 s at p99. It seems to dial its peers only once it leads.

## In this history, but not in this tree

| Commit | What |
| --- | --- |
| e93f1769 | A killed command's waiting changes are dropped at once. Untested |
| 2cbce440 | Rehearsals with no memory, which lost to canaries |
| d5a1dbcc | The throttle for slow receivers |
| aae174d9 | Counters of the links' work, and a bolder form of patient links |
| 1af35371, 1d1fe2fd, 5c68ff7c, 4f7fcfae, e2322082, ca23de1b, 845e844e | Scripts that measure overload and drains |
| f41b6b34, 699ef36c, 2a58c29d | Trials for the cold drain, and the runs of the release |

## Where we differ from the plan

- The sink takes retired keys from a zone only while its recovery is *searching*, and not whenever it is restored.
- Three fixes to the clocks (df634b08, a03a9d3c and 7fca92e8), and the rule for revoked keys, are in no model.
- When a zone and the sink both lose a record, seeds excuse what [the promises](../docs/promises.md#after-a-zone-is-restored) list for that case.
- The promise about instructions now names two more acts of an operator as exceptions: `custody job skip`, and a write-off, whose list counts what is left unconsumed.
- Limits on states follow the heap or are constants, and do not follow the rate.
- The late payments of uneven traffic did not show in `uneven`. Very fast jobs give the same pattern, but that is not confirmed as the cause.
- The manual shrank by only about an eighth. The chart does not run `custody deliver`, which needs the certificate of the sink's operator.
- Several known issues have no `@KnownBug` test. Their rows say so.

## Leads

- `status` passes if delivery was never set up, and a rebuilt zone's does not say that its jobs are still away.
- A deliverer that gets only HTTP 403 keeps its turn.
- A route of 340 ms once stayed near 2 Mbit/s for 12 s after its uplink widened.
- With a backlog of 4.6 million payments, one read of the sink timed out in each of three runs.
- In a draft of `evenIfTheZoneIsLost…`, an extra cut made a takeover's order return no absence. It was not traced.
- A drill does not wait for reassigned jobs with a period of exactly 60 s, and then reports `HELD_JOB_PAYS`.
- On starved cores, `RollingUpgradeIT` once had a step 2.5 s late.
- The planted bug sink-serves-with-no-log rests on few seeds.

## No tester has tried

[The testers' notes](testers) have each list. The main gaps: a real Kubernetes cluster, systemd, a real network card and Amazon's S3; two zones lost at once; a takeover by silence or by consent; more than two shards; write-offs beside standbys.
