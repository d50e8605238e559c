# The fixes to looks and old files in 0.6.0

The tester of the fixes to looks and old files (a model) read the commits from 769dd3bc to b4fdadb7, and tried them on unchanged processes of b4fdadb7. It had half an hour, and four cores of a very busy machine. No speed was judged.

## Finds

| Bug | Rank | What goes wrong | Cause |
| --- | --- | --- | --- |
| `job-show-of-a-sealed-job-hides-a-late-instruction` | 1 | A send times out in a cut, and its job is sealed. `job show` names no problem, and the instruction is accepted at the heal. Sent again, 3 of 3 invoices were paid twice | `Locator.describe` makes no look at a sealed job. By reading, 47e3a92d took the warning away |
| `stale-replica-blocks-issuing` | 2 | One replica missed a revocation, and comes back. `keys renew-tls` and `keys issue` then refuse the newest files as "an old backup" | `OldKeys.askSites`, from b4fdadb7, takes one revoked certificate for a newer one |
| `drain-of-a-restored-zone-misses-forgotten-jobs` | 2 | A zone that knows of its restore ends a drain with "0 of 0 jobs moved", and exit 0. Five forgotten jobs pay from it after its recovery | `DrainHandler` goes only by the zone's rows. This is older than the fixes |

Each showed in two runs of two, and passed with its trigger left out.

## What held

- **Looks under faults.** Twelve callers sent over HTTP for 110 s, through 12 cuts, freezes and kills. They had 991 answers, and gave up 645 times. A `GetJob` with no problem and a read of the sink then showed 497 of those instructions, and each was paid once. The other 148 were never paid. Of 14,835 listed rows, none was wrong about a pause. No job moved in this run.
- **Beside 0.5.0.** An operator, an auditor and a sender used this release's command on sites of 0.5.0, before and after one zone's upgrade. Sends, histories, lists, a move and both releases' audits were right.
- **Fitness.** In that upgrade, 259 of 260 probes of the other replicas' `/readyz` passed. The other met an election. `status` passed after each restart.
- **A stopped zone.** `job list` and `lineage show` ended in 5 s, and were right. `audit` and `transfers` exited with 3. A dry run of a takeover whose only standby was stopped exited with 1.
- **Removals past it.** All replicas of a zone, and then of the sink, were replaced. Each command exited with 3, and said truly that the old replicas no longer counted. Jobs paid on, and the audit passed.
- **An undo from a restored zone.** `drain undo` named all five jobs that the zone had forgotten, and exited with 1.

## A second reading of changed tests

| Change | Verdict |
| --- | --- |
| `known` in the record: only a move's first answer tells of its receiver | Sound. With no restore, the first answer implies all that a repeat did |
| `a_finished_undo_left_nothing_unnamed` excuses forgotten arrivals | Weaker, though narrow. The command does find such jobs. But the excuse hides the third find in the zone's API, and the promises have no such exception. Mend that, and take the excuse out |
| `ExpiredCallsTest` | Stricter. It now requires that the late instruction is never accepted |
| The simulator's reads set `without_sink` | They check what they did before. But no seed looks at a job, so only scripts test a look's new token |
| Four deleted tests of 0.4.1 | Sound. Their code is gone, and `ProtocolTest` covers the refusal |
| `RefusalsTest`, `KilledChangesTest`, `NoWithoutProofTest`, `HealthTest` | As strict, or stricter |

## Leads

- Every other site moved while a zone was stopped. With its old federation file, it had not found the sink after 40 s. Running `replica remove` again, as that advised, mended it. The manual says that such a zone learns by itself.
- The command of 0.5.0 shows a paused job in an upgraded zone as `waiting`. Its `--status paused` still finds the job.
- By reading, `job show` can say `waiting` of a job that is resumed between its last two calls.
- `docs/operating.md` still says that lists wait for a stopped zone until their timeout.
- Not run: the console, `lineage where` with wrong clocks, rotations with a fast clock, a killed caller behind a cut, sites of 0.4.1, and several shards.
