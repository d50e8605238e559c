# The sink's leads from 0.4.0

The records of 0.4.0 held these suspicions of a lost payment or a wrong answer at the sink. The fixer of the ledger (a model) checked each against its account.

| Lead | Outcome | Test or argument |
| --- | --- | --- |
| [A frozen leader serves a restored majority](../bugs/frozen-leader-after-a-vouch.md) | Reproduced and fixed | `RestartedMajorityTest` |
| [A false replica replaces true data](../bugs/waiting-false-replica-replaces-true-data.md) | Reproduced. Its account has the fixes and their limit | `TwoHistoriesTest` |
| [A client believes a halted sink of 0.3.1](../bugs/new-client-believes-a-halted-old-sink.md) | Reproduced and fixed | `ShardedSinkTest` |
| [Only the client checks a write-off](../bugs/write-off-checks-only-in-client.md) | Reproduced and fixed. A shard still cannot know whom only the caller reaches | `WriteOffStagesTest` |
| [A write-off's list grows](../bugs/write-off-list-grows-after-final.md) | Reproduced. The operator is now told | `WriteOffStagesTest` |
| [A zone that is only cut off is written off](../deciding-a-write-off.md) | Cannot be fixed | Everyone sees just what they would if it were lost |
| [An audit misses a restore](../bugs/audit-misses-a-restore-during-it.md) | Reproduced and fixed | `NoWithoutProofTest` |
| [A listing joins two histories](../bugs/payments-ends-on-a-backups-last-page.md) | Reproduced and fixed | `PaymentsCommandTest` |
| [An empty sink passes for a new one](../bugs/wiped-sink-reads-as-empty.md) | Reproduced and fixed | The planted bug `wiped-sink-asks-no-zone` |
| [A worker's old report answers the check](../bugs/stale-worker-report-answers-the-check.md) | Reproduced and fixed | `RestoredSinkTest` |
| [A made-up mark hides a real one](../bugs/made-up-mark-hides-a-real-one.md) | Reproduced and fixed | `RestoredSinkTest` |
| [The feed misses deleted rows](../bugs/feed-misses-deleted-rows.md) | Reproduced and fixed | `PostgresFaultTest` |
| [Two histories share a term](../bugs/follower-keeps-an-entry-that-was-replaced.md) | Reproduced and fixed | `TwoHistoriesTest` |
| [An upgrade adopts a failed-back database](../bugs/upgrade-adopts-a-failed-back-database.md) | Cannot be fixed | The replicas of 0.2.0 have the same bytes for either history |

## What a restore can still repeat

Each case in [the manual's list](../../docs/restored-sink.md#what-a-restore-can-still-repeat) has a twin in which nothing was lost, and the shard must pay.

| Case | Its twin |
| --- | --- |
| The log and the zones are restored too, or given up and excused | [A restart at the time of the backup](../bugs/every-site-restored-pays-twice.md) |
| The lost entries were never shipped | [A crash beside one dead zone](../what-a-log-proves.md#a-log-that-was-behind) |
| The machines come back with 0.3.1 | [A power cut in the middle of an upgrade](../bugs/restore-from-mid-upgrade-pays-twice.md) |
| Only a dead worker knew | [A crash just before that payment](../bugs/zone-loses-a-mark-with-its-leader.md) |
| A snapshot has the machines' memory | [The moment after the snapshot](../bugs/snapshot-skips-the-gate.md) |

## Lesser faults

| Fault | Outcome |
| --- | --- |
| going-back-needs-extra-steps | Cannot be fixed. 0.3.1 takes the archive's place only from its own setting, and believes any jump of the clocks. With `offsite=none`, `status` and the manual say which setting the archive then needs. A logged path would be wrong where replicas mount it at different places |
| workers-of-0-2-0-are-refused | Cannot be fixed. They [tell the sink no delay](../bugs/K11.md), so it could not keep their steps from being early |
| sealed-job-pays-until-the-fence | No step is paid twice, since the next epoch starts only after the fence. Only the sink can stop a worker that has missed its order |
| plain-data-at-rest | Encryption would be a feature |
| stopped-job-unseen | Open. A lone job whose worker hides it [can take 200 s to show](../bugs/stopped-job-unseen.md) in a zone of 50,000 |
