# Custody 0.5.0: the operator's tools, a second look

Commit 331b0fd0. Each find has a script and an account of its own name, with the cause and a fix. The scripts run unchanged programs as separate processes, and use `optools.py`.
**Each showed in 2 runs of 2, and its control passed in 1 of 1.** None has been run against a fix. No find lost a payment or paid one twice. Two need `$CUSTODY_0_4_1`, and four need libfaketime.

## Finds

| Script | Rank | Promise | What goes wrong | Cause |
| --- | --- | --- | --- | --- |
| `rebuild-voids-records-of-a-fast-clock` | 1 | B5, P138, P143 | A zone whose clock was once fast is rebuilt. Those lineages and their earlier exports never verify again | `RosterChange.install` retires the old keys as of a date that the rebuilt zone gives |
| `slow-clock-hides-a-restored-zones-departures` | 1 | P148, P122 | A zone is recovered on slow clocks. `departures` says "Nothing left" with exit 0, and `audit` fails for good | The recovery is dated by the zone's clock alone |
| `fast-clock-hides-a-standbys-visit` | 1 | P146, P147 | `visits` says "never" of a standby that stored the state | `StandbyHistory` goes by the date of the note alone |
| `departures-misses-a-takeover-by-an-unlisted-zone` | 1 | P139, P148 | With a federation file that lacks the taker, "Nothing left" with exit 0 | `Departures.findIn` ignores that a lineage is incomplete |
| `status-says-a-dead-zone-holds-no-jobs` | 1 | P180 | While the sink is on 0.4.1, a dead zone "holds 0 jobs, and no payment is late yet" | 0.4.1 ignores `count_only`, and no count reads as 0 |
| `recover-claims-another-federations-log` | 2 | P116 | A wrong `--from` claims another federation's log, with exit 0. That healthy sink halts for good | `LogClaim` checks only the shard's name |
| `restored-zone-reuses-a-standby-notes-version` | 2 | P93, P183 | `standby set` succeeds, but the sink keeps another note of that version. The withdrawn standby takes the jobs over | The version is chosen before the sink is heard, and only versions are compared |
| `earlier-zone-drops-new-options` | 2 | P175, P78 | A zone on 0.4.1 ignores `--code-version` and `--to-standbys`. Version 1 paid 125,000 for 1,250 | New fields of old calls are sent with no check of the format |
| `where-misses-half-of-the-sinks-dates` | 3 | P147 | With a slow clock, `where` gives a wrong state with exit 0 | `Lifetime.widen` looks one way only |

Two rules would cover six of these.

- **Before and after are decided by the tree or the roster, and never by one zone's clock.** Records have two clocks' dates. The end of a roster, a recovery and a standby note have only one.
- **A new field of an old call needs a reply that shows that it was understood.** Of those since 0.4.1, `wait_for_copy` and `confirm` have a check. `version`, `to_standbys` and `count_only` have none.

## What held

- **Evidence under faults.** Three runs of about three minutes had three zones and two shards. `audit`, `export`, both verifiers, `departures` and `visits` ran in loops. Meanwhile leaders were killed, zones were killed or cut off and taken over, keys and authorities were rotated and revoked, and jobs were paused and drained, and payments archived. Only the third run also had single moves, and ended with 3,340 records.
  None of about 210 audits accused a sound cluster, and no two confirmed exports disagreed. The one rejection was right: the export's keys had just been revoked. The lists' exit codes were checked, but not their rows.
- **From 0.2.0's data,** with rotated keys and ids outside ASCII: the upgrade with a stop, finalizing, standbys, a takeover and its undoing, archiving, the sink's recovery and a drain. `audit`, both verifiers and `check-backup` passed throughout. One run.
- **From 0.4.1, back and forward again,** with PostgreSQL. Before going back there were backups, archiving and revocations, and a paced drain was under way. After finalizing, the drain was undone and the sink recovered. `check-database`, `check-backup` and `audit` passed. One run.
- **An export that rests on revoked keys** exits with 3 while the log is away, and writes nothing that would be rejected.
- **The verifier in Go** rejected a flipped bit at 3,983 of an export's 3,985 bytes. The other two are spare bits of a proof's base64, which leave the hash as it was. The verifier in Java rejects those.
- **Two loops of `check-backup` beside one of `backup`** all passed, on a small ledger.

## Smaller things

Each was seen once, and has no script.

- Against sites on 0.4.1, `federation refresh` exits with 3 and says that no site answers. `ledger backup`, `ledger in-doubt`, `delivery answers` and `drain undo` exit with 2 and say "check which site it is meant for". None names the release.
- `keys issue ZONE sender` works before finalizing. After going back, 0.4.1's `keys list` and `keys renew-tls` fail on that directory as "damaged".

## Leads

None of these was run.

- A slow clock at `standby clear` should hide the end of a standby's period.
- A `standby` row ends ten minutes after the job left, even if the standby was down and still has the copy. The manual names only a silent sink or holder.
- `departures` should also miss a Takeover whose taker is silent and has revoked keys, or whose lineage is broken.
- A rotation from an operator's machine with a fast clock lets the retired keys certify records until that date.
- `ledger recover` from an earlier log of the same shard, which was replaced or given up, seems to meet no check either.
- `standby clear` with a reused version should leave a consent to a takeover in force.
- `ledger archive --accept-lost-files` counts lost payments, and says nothing of lost records.
- `check-backup` beside other backups, on a ledger large enough for trimming to overtake it.
- Not tried: data of 0.3.0, 0.3.1 and 0.4.0 under the new features, changes of replicas under the audit loop, and tokens.
