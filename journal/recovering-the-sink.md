# Recovering a destroyed sink

**Problem.** Losing the sink's site ended the federation. The [off-site log](off-site-log.md) held every payment on which money had moved, but nothing could start a sink from it, and nothing trimmed it.

**Decision.** A command claims the log and signs new replicas. Each of those builds its own data from the log. The zones then bring what the log lacked. Unless a number is given, the options below were weighed by reasoning and not built.

## Leaving the old sink

Zones and workers keep the mark with the highest position. The old sink's marks go further than the log, so they would halt the new one.

| Option | Verdict |
| --- | --- |
| A message that tells each zone and worker to drop its marks | Every worker, in every language, would have to learn it. A late reply could also bring an old mark back |
| A field in the mark that counts recoveries | The same, since each compares positions only |
| **Add 2⁴⁴ to the position for each recovery** | Chosen. Every existing holder keeps the new mark by the old rule. The old sink halts when it is shown one, since the key of the tags is the same |

The claim is an ordinary file of the log, with one ordinary entry. So the old shipper needs no new rule to stop, and a later rebuild none to replay it. The backup's manifest has the key of the marks, so that the claim need not wait for a rebuild.

The design also claimed the database. That is needless: it gets only shipped payments, which both sinks agree on.

## Importing the database

The database is ahead of the log only if the log lost its end, or was given up. The design imported its later rows in every recovery. **That is now a choice, and the default is still to halt.** There are three reasons.

- The likeliest cause is an operator who named an old copy by mistake. A halt costs nothing then, and an import cannot be undone.
- A claim on a copy does not stop replicas that still ship to the original.
- The database has only payments. Acknowledged instructions, write-offs and the inputs of live jobs' steps are gone, so the recovery promises less.

The import comes before the zones' reports, since a step in doubt takes a sequence. An imported step has no hash and no due time, so the rules for a step in doubt serve for it too.
A Create used to begin its job's schedule. For a job with imported steps that would have made the next one due at once, so it no longer does.

## Who builds the data

Building it in the command would send terabytes through the operator's machine, and then to each replica. So each replica builds its own, side by side. The rows count as entries that no Raft log has. A replica that is added later therefore gets a copy of the rows, and never an empty start.

## Which records to send again

A zone forgets that a record was ever unconfirmed. The shard's largest checkpoint of a zone is no bound, since a record below it may have been waiting. So each advance carries the leaf below which all is confirmed, and the shard logs that. It costs a few bytes for each advance.

A record may follow one of a zone that is excused. Waiting for it would make one zone's excuse need its peers'. Going on after a fixed time would be a guess. The recovery ends when every zone has offered its records since the shard last took one.

## Whom to believe about a step

The first plan had each zone prove by a record that it once held the job. Any holder of years ago could then skip a job's steps, and a worker has no records. Now steps come before records, while each head is still the log's. The head's zone is believed at once. Another zone's word is kept until a record makes it the holder.

## Steps in doubt

Each is a line of the ledger with no effects and no hash. Steps of 0.2.0 have no hash either, so replays, due times and the archive already handled them. A table of gaps would have needed all three changed.

**An option that lost, and may be better.** No reader got an unshipped step, so paying it again moves money once. A recovery could restart every job from its stored state, and list only the steps behind a stored state. That would leave the operator about a hundredth as many.
It was not chosen because it trusts the log's storage never to lose its end, and because `rebuild.cc` checks the stricter rule. The replay that gives a step's effects is the part that it would need.

## Backups

A fixed period is wrong for some size of ledger. So a shard also backs up once the log since is half the size of the last backup, which bounds the replay by the load.
Trimming frees names, and only a taken name fenced a frozen writer. A writer now checks again that the file before is there, after it has created its own. Files are deleted oldest first, so that is enough.

To compare rebuilt rows with live ones, both must be at one entry. A new backup is exactly that, so `check-backup` needs no new way to read a shard.

## What went wrong

- The cold start's check waited for the zones that the recovery awaited, and those waited for the mark that only the end of the check gives. Every script stalled.
- Rows that were loaded before their table was said to only grow could not be read until they were stored. Only real processes showed that.

A job whose zone was lost with the sink waited for the length of the outage once more. The rule for steps with no hash takes the job's longest recent gap, and the gap before a step in doubt is the outage. That gap no longer counts. `RecoveredSinkTest.aZoneThatWasLostWithTheSinkIsTakenOverFromACopyThatIsAheadOfTheLog` failed before.

## Time

`lab/benchmarks/recovery` ran on 20 cores of one machine, which other tests were also using. Each row is one run.

| Build | Jobs | Claim | Load and replay | Reports | In all |
| --- | --- | --- | --- | --- | --- |
| The leader finds each reported job on the disk | 1.5 million | 5 s | 25 s | 30 s | 60 s |
| It first reads all its jobs in order | 2 million | 5 s | 21 s | 16 s | 42 s |

Three seconds of the claim are the wait for an old sink that might still answer.
The second run left 5,994 steps in doubt. Both ledgers were young, with about one payment for each job. A backup holds every payment that is not archived, so an old ledger takes longer, and that was not measured.

## Three cities

A replica in the preferred city counts as slightly better equipped, so the existing handover moves the lead there. A missing off-site log or database still counts for more. The city is a setting, and not part of the signed description, since 0.3.1 reads the federation file strictly.

Two drills had three zones on links of 40 ms and 1% loss, and five replicas of the sink with `spread_ms` 20. They ran 500 moves a second, and 24,000 jobs that paid every 1.2 s. `destroy` freezes its victims first, since a killed process closes its connections and a lost city does not.

| Destroyed | Handoff p99, before and after | Slowest move | Latest payment |
| --- | --- | --- | --- |
| The leader and one more | 127 and 123 ms | 855 ms | 1,013 ms |
| Two followers | 127 ms over the whole run | 188 ms | 225 ms |

A third drill was the scenario `peak` (seed 4207), with five zones, 100,000 jobs and the same sink, on 20 cores. Replicas 1 and 2 were destroyed, and both turned out to be followers. The p99 was 392 ms, the slowest move took 471 ms, and the latest payment was 499 ms late. All 378,057 payments were right.
A fourth repeated it, after isolating the other three replicas in turn during the warm-up, so that replica 2 led. Moves paused for 524 ms, and the latest payment was 1,056 ms late. All 369,472 payments were right.
The worst second had a p99 of 477 ms before the loss, and 450 ms from 2 s after it. Over the whole run, with the loss, the p99 was 523 ms.

Raft's timers do not follow the round trip. The election timeout of 400 ms is over ten round trips at 30 ms, so it was left alone. The highest rate at 30 ms was not measured again.
