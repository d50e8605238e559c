# One gate after the sink's cold start (R14)

[restart-gate.md](restart-gate.md) is about one replica's disk. This is about a whole shard, which may have been restored.

**Problem.** 0.3.1 tried to keep serving while it waited for its zones. So it had separate permissions to pay, create, leave and get a mark.
Each gap between them was a bug. The last four were [a dry run that lifted one](bugs/failed-write-off-lifts-the-hold.md), [one that was off for old data](bugs/restored-old-backup-repays-with-a-replica-down.md),
[a mark given too soon](bugs/restored-sink-spoils-the-true-data.md) and [a hold that stalled healthy zones](bugs/third-zone-stalls-a-move.md). Two of them paid steps twice.

**Decision.** A cold shard serves nothing until its check ends. `SinkLeader.admit` is the one place that asks. Availability now comes from the off-site log, which makes the zones' answers unnecessary, and not from finer rules.
The design that lost is `Witnesses` and `lab/models/witnesses.cc` at b6e5f822.

## Before and after

| | 0.3.1 | Now |
| --- | --- | --- |
| Knowing a cold start | Logged processes; a new shard; 300 ms for a slow replica; a guess that an upgrade is under way | Logged processes; a new shard |
| What is held back | Payments for the database; payments for 10 s; a zone's own payments; creates; Admits; marks; relayed marks; confirmations; write-offs; drains to an awaited zone | Everything |
| What ends a zone's part | Its answer, after its workers; its records first; an answer through a relay; a bare probe of 0.3.0; a write-off's dry run; a write-off | Its answer, after its workers; a final write-off; an excuse; 10 s with a log |
| Readers | Guards in the command, the audit and the locator | The gate; an empty shard that is shown strange marks |
| Rules, as counted above, readers aside | 20 | 7 |
| Lines of `Witnesses` or `Gate`, with their kin | 808 in 6 files | 883 in 9 files |
| Lines elsewhere: `Advancer`, `SinkLink`, `WholeLedger`, the audit and the like | | About 300 fewer |

The review had hoped for 400 lines fewer. The two commits that made the change removed 815 lines of Java outside the tests and added 769. The new lines include the excuse with its command, the off-site log's part and the refusals to readers.
Marks themselves (`History`, `MarkDesk`, `MarkKeeper`) did not shrink.

## Knowing that a start is cold

| Option | Verdict |
| --- | --- |
| Ask Raft how each replica got its floor | A healthy rolling restart also surveys the others. Replicas of 0.3.1 do not say |
| A bit in memory that the leader hands to its followers | It needs no log. But a follower of 0.3.1 has none, so an upgrade or a rollback would need a second rule |
| A new entry, `Resume`, in format 5 | It would need an unlogged twin until the site is finalized |
| **Resume by logging the running processes' ids** | Chosen. Format 4 has that note, so there is one rule before and after `finalize`, and 0.3.1 reads it rightly after a rollback |

0.3.1 logged the processes at once, and beside them whom it awaited. So it had to decide for good whether the start was cold, and gave a slow replica 300 ms. Now no process is logged until the check ends. A slow replica can open the gate whenever it answers, and no timer is needed.
The price is that an election during the check starts it again, excuses included. That errs on the safe side.

## What stayed, and why

- **A waiting shard answers an Advance with an empty reply,** and not a refusal. A zone of 0.3.1 offers its records before it answers, and would wait for ever on a refusal.
- **A zone no longer offers its records first.** That guarded against a peer that had brought them and stayed silent. Now that peer is awaited too. Beside a sink of 0.3.1 the guard is therefore missing, though the records still go out at once.
- **Marks from relays are still kept.** I meant to delete them. But a relay's leader can die before it stores the mark, after the sender has said "done".
- **`Advances.leavesAwaitedZone`** stays, since entries of 0.3.1 must apply as they did. Resuming clears the list that it reads.
- **"Condemned" stays in Raft.** A restored shard still holds elections, so its log would win over true data that is put back beside it. I considered not logging the halt at all, since a shut gate harms nothing. Then nothing would tell the false log from the true one, and it would replace that silently. That is still so for a restored replica that waited and never halted, which is why the runbook moves every replica's data aside.
- **Other guards of the command.** I read every refusal that its job, zone, site and ledger commands raise. The rest judge arguments or local files, or report the server's answer. `payments JOB` still calls an unknown job an error where the API gives an empty list, which is true of a shard that serves.

## Can the checks fail?

Three seeds in ten back up a shard, restore it and put its true data back. Some have a database, a log, both or neither. Zones are silent before and after, workers die, a replica is down, and an operator tries write-offs and excuses zones that know nothing.
A seed restores the backup only if someone whom the gate must hear has a later mark. Otherwise the shard starts cold on its true data. So the seeds do not cover a loss that only a worker knows of, or only the log's unshipped tail. `RestoredSinkTest` and `OffsiteLogTest` script those.

The seeds found [an empty backup that was taken for a new shard](bugs/empty-old-backup-is-taken-for-a-new-shard.md). Writing their rule showed [a deposed leader's answer](bugs/deposed-leader-answers-for-its-zone.md).

Both double payments of 0.3.1 are planted, as near as the new code allows. A seed goes on after a restored shard has given a mark, to see what follows.

| Patch | Of the first 500 seeds, failed | Of those, paid a step twice |
| --- | --- | --- |
| `dry-run-ends-the-wait` | 12 | 10 |
| `old-backup-skips-the-gate` | 12 | 6 |

The first patch failed only 3 seeds while the operator tried a write-off of half the zones, within 15 s. Most of them must be tried, and soon, since any one zone that knows better keeps the gate shut.

`coldsink.cc` holds in 0.3 to 5.4 million states, with and without a log and a database. It breaks without each of its eight rules.
