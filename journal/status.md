# Status of 0.5.0

Format 7 is open. [Where the time goes](where-the-time-goes.md) has the main job at full size, and [the index](README.md) every decision. All testers and second readers are models.

## Open: money, answers or data

The README's known issues have every open bug with a known cause.

- [With no `--count`](bugs/import-pays-a-lettered-trailer.md), an import can pay a plausible row that is no job. Only a count can tell.
- Restores with `offsite=none`, or back to 0.3.1, can pay twice.
- `status` does not count the bank's answers in a stranded job's inbox. For a lost zone, its count of copies is only an upper bound.
- **A new cost:** [a record that only the sink vouches for](revoked-keys.md) now verifies, with a mark. So a thief of revoked keys could forge marked history with the sink's help.

## What stands

| Work | State |
| --- | --- |
| The million-job drain | 152 and 154 s through 1 Gbit/s, or 90% of it. With no cap, 65 s. **Missed:** stops (568 and 622 ms over), other moves (697), the latest payment (1.9 s) and CPU (170 ns a byte). Both runs had [a starved receiver](bugs/drain-crowds-a-starved-receiver.md) |
| A fifth, on one machine | No floor is shown to hold. The only run was on a starved host, and filled 37%. [The likely cause](one-clock.md) was fixed afterwards, and is only simulated |
| The million-job takeover | 40 s, with other moves at 742 ms. Both floors hold, in one run |
| [The cold drain](cost-of-a-job.md) | 1.15 times as fast as etcd, where the floor is 2. A leader with 50,000 jobs peaks at 521 MiB, where it is 512 |
| A dead worker | Its floor of 12 s for 500,000 jobs is probably still missed |
| [Overload](starved-leaders.md) | **Not cured.** `bad-day` collapses on 20 cores. On 32 it stalled for 35 s on a starved host, and looked better than before on a quiet one. A move's CPU is unchanged. A flood gets 88% of the peak |
| [Delivery to the bank](delivery.md), [jobs' history](job-history.md) | Landed and tested. p99 is 260 ms at 20,000 a second, with no link delay. The outage of ten minutes ran only at 2,000 a second |
| [Lost sites](leading-the-way.md), [senders](senders.md), [spreading descriptions](spreading-descriptions.md), [the chart](image-and-chart.md) | Landed. A tester met wrong turns, which were mended, and no new one has tried since. The chart was read by no tester |
| The simpler rules | About 460 lines went, where we wanted 1,000 |
| The short manual; the README's one screen | Not begun. The changelog is cut, and the journal has its index |

## Next

1. Time the drain at a fifth, and the cold drain, on quiet cores. [The heap's flags and two limits](bugs/large-states-outlive-their-moves.md) changed after every timing above.
2. The starved receiver. Then the table again, with the sick zone.
3. 20,000 seeds on one commit. The check of promises from a record of requests, which has never run with format 7.
4. The scripts of known and earlier bugs, with their controls, and `drain-storm`. drain-sends-jobs-to-a-broken-worker fails, since a canary stops. Four need `ledger init-archive DIR`: hung-archive-is-never-read-again, replay-from-archive-stalls-upgraded-jobs, future-payment-blocks-archive and archive-ignores-its-limit-after-a-failed-run.
5. On 20 cores, UDP threads take 2.7 cores for 100 moves a second. Handshakes and redials are the suspects.
6. A unit and a chart entry for `custody deliver`, which also needs the sink operator's certificate today.
7. Second readers for [these tests](changed-tests/0.5.0-scripted-sites.md), and for `RunbookIT.aJobIsDisputed` and `ExportIT`.

## In this history, but not in this tree

| Commit | What |
| --- | --- |
| e93f1769 | A killed command's waiting changes are dropped at once. Untested |
| 2cbce440 | Rehearsals with no memory, which lost to canaries |
| 1af35371, 1d1fe2fd, 5c68ff7c, 4f7fcfae | Scripts that measure overload and drains |
| f41b6b34, 699ef36c | Trials for the cold drain |

## Where we differ from the plan

- The sink takes retired keys from a zone only while its recovery is *searching*, and not whenever it is restored.
- Two fixes to the clocks, df634b08 and a03a9d3c, and the rule for revoked keys are in no model.
- When a zone and the sink both lose a record, seeds excuse what [the promises](../docs/promises.md#after-a-zone-is-restored) list for that case.
- Limits on states follow the heap or are constants, and do not follow the rate. The pace has 59 constants, where it had 57.
- The late payments of uneven traffic did not show in `uneven`. Very fast jobs give the same pattern, but that is not confirmed as the cause.

## Leads

- A route of 340 ms once stayed near 2 Mbit/s for 12 s after its uplink widened.
- With a backlog of 4.6 million payments, one read of the sink timed out in each of three runs.
- In a draft of `evenIfTheZoneIsLost…`, an extra cut made a takeover's order return no absence. It was not traced.
- A drill does not wait for reassigned jobs with a period of exactly 60 s, and then reports `HELD_JOB_PAYS`.
- On starved cores, `RollingUpgradeIT` once had a step 2.5 s late.
- The planted bug sink-serves-with-no-log rests on few seeds.

## No tester has tried

[The testers' notes](testers) have each list. The main gaps: delivery with several shards or through a takeover; a drain to 39 receivers, or over a real network card; drains of live jobs to a broken worker; a starved leader's gathering; takeovers with several shards; Amazon's S3.
