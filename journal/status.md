# Status of 0.5.0

Format 7 is open. [Where the time goes](where-the-time-goes.md) has the main job at full size. All testers and second readers are models.

## Open: money, answers or data

The README's known issues have every open bug. These come first.

| Bug | Shown by | Harm |
| --- | --- | --- |
| [takeover-from-a-lost-jobs-copy](bugs/takeover-from-a-lost-jobs-copy.md) | A script | After a zone and the sink both lose a Create, a new job with that id can make the old one's payments |
| [first-state-is-not-believed](bugs/first-state-is-not-believed.md) | One seed in 6,000 | `zone recover` lists a job from before format 7 as lost, though a zone has its first state |
| [revocation-breaks-a-recovered-zones-lineages](bugs/revocation-breaks-a-recovered-zones-lineages.md) | Real processes. It has no test | Lineages stop verifying, which breaks promise 3 |
| [snapshot-with-new-keys-misses-its-restore](bugs/snapshot-with-new-keys-misses-its-restore.md) | A script. It came with [the rule for retiring keys](retiring-keys.md) | The zone never finds out, and keeps its old policy |
| [old-leader-trusts-a-new-worker](bugs/old-leader-trusts-a-new-worker.md) | Real processes. It came with [canaries](canaries.md) | In mid-upgrade, a drain stops all its jobs on a broken worker, and exits with 0 |
| "Revoked hop" and "Forgotten Seal" | Scripts | A job stops for good, or cannot be retired |
| [import-pays-a-lettered-trailer](bugs/import-pays-a-lettered-trailer.md) | Generated files | With no `--count`, a plausible row that is no job still pays |

Four of these are records under revoked or replaced keys that a restored zone forgot. Look for one rule.

## What stands

| Work | State |
| --- | --- |
| [A restored zone signs nothing](silent-zones.md), [canaries](canaries.md), typed causes, invariants, [names](names.md) | Landed. Together the first two removed about 460 lines, where we wanted 1,000, and fixes have added more. Canaries can stop eight jobs on a broken worker, or all live ones |
| [Purge slots](purge-slots.md), [Seals that log only a hash](unstored-seals.md) | Landed. Replicas write 4.8 bytes a byte, from 7.4 |
| [Sending states ahead](send-ahead.md) | Landed, over the UDP link. Large states stop less, and no drain is faster. Its list says what is left |
| [The collector's flags](collectors.md) | A roomier heap broke the floor for memory, so zones' replicas have their old flags. Drills now use those, and **no drain has been timed with them and the new code** |
| The cold drain of small jobs | [A third slower](collectors.md#the-cold-drain-and-a-leaders-death), at 3.4 to 3.7 s. The drill's change of collector may be why |
| One estimate for the uplink; a cheaper job; takeovers' floors | Not begun |
| [Overload](short-of-cpu.md) | The loop is named and weakened. `bad-day` stalled for 9.0 s on 32 cores, in one run, and still collapses on 20. A flood at three times capacity got 70% of the peak, in one run |
| Delivery to the bank; the operator's features; the short manual | Not begun |

The million-job drain took 263 s before this work, and 213 and 169 s after it, on machines of different speeds. The limit is 137 s. One UDP thread at the sender stands in the way, at 87 to 94% busy.
It misses the floors for stops (251 ms over), other moves (215) and the latest payment (1.06 s). A takeover stalls its standbys' moves for 14 s.

## Next

1. The bugs above. Then 20,000 seeds on one commit.
2. The scripts of known and earlier bugs, with their controls, and `drain-storm`. drain-sends-jobs-to-a-broken-worker now fails, since a canary stops. Four need `ledger init-archive DIR`: hung-archive-is-never-read-again, replay-from-archive-stalls-upgraded-jobs, future-payment-blocks-archive and archive-ignores-its-limit-after-a-failed-run.
3. The check of promises from a record of requests. It has not run with format 7.
4. A second carrier, or more threads, for states. Then small states' stops.

## In this history, but not in this tree

| Commit | What |
| --- | --- |
| d5016d56 | States go ahead over TCP, at a rate that it is told. Unmeasured |
| e93f1769 | A killed command's waiting changes are dropped at once. Untested |
| 2cbce440 | Rehearsals with no memory, which lost to canaries |
| 1af35371, 1d1fe2fd | Scripts that measure overload and drains |

## Where we differ from the plan

- The sink takes retired keys from a zone only while its recovery is *searching*, and not whenever it is restored.
- Two fixes to the clocks, df634b08 and a03a9d3c, are in no model. They were only read.
- When a zone and the sink both lose a record, seeds excuse what [the promises](../docs/promises.md#after-a-zone-is-restored) now list for that case.
- The late payments of uneven traffic did not show in `uneven`. Jobs that step faster than their round trip to the sink give the same pattern, but that is not confirmed as the cause.

## Leads

- At 1 Mbit/s, a drain with states of 4 MiB gave up once in two runs. Going ahead may waste its patience.
- A machine that vanished with a worker made payments 18 s late.
- A drain blames the link when its own UDP thread is full.
- On starved cores, `ImportIT`'s import once fell from 2,000 jobs a second to 200, and `RollingUpgradeIT` had a step 2.5 s late. Neither has been repeated or traced.
- The planted bug sink-serves-with-no-log rests on few seeds, and was missed once as seeds changed.

## No tester has tried

[The testers' notes](testers) have each list. The main gaps: drains of live jobs, versions and the Node worker to a broken worker; sending ahead beside restores, full disks or its limits; the sink's newest fixes on real processes; gathering commands when short of CPU; takeovers with several shards, or without an order; Amazon's S3.
