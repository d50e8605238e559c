# A test of the fixes to accepted code, files and answers

A tester (a model) read the commits from 331b0fd0 to 17a61b2a, and had half an hour to break them on unchanged processes.
Each find has a script and a note of the same name. The scripts share `upgradelab.py`, and those that upgrade need a built 0.5.0.

## Finds

| Bug | Rank | Caused by | What goes wrong |
| --- | --- | --- | --- |
| `upgraded-worker-pays-by-a-default` | 1 | 9fb596bc | With the same jars, an upgraded worker no longer sees a `ServiceLoader`'s provider or a `Class-Path` folder. It pays 999 for 100, and `status` passes |
| `code-accept-opens-a-kind-to-every-jar` | 1 | Older | A routine `code accept` beside a `Worker.start` program stores a blank build. Any changed jar then pays |
| `resaved-numbers-and-dates-pay-twice` | 1 | Older | Ids and keys such as `+49151…`, `2027.10` and `2027-01-10` pay twice once a spreadsheet has changed them |
| `advice-on-an-old-key-pays-it-twice` | 1, narrow | 5d734296 | A file that 0.5.0 sent is refused for its spelling, and the advice pays the row again |
| `second-jar-stops-the-first-jars-jobs` | 2 | 9fb596bc | With a library named first, adding version 2's jar stops version 1's jobs. 0.5.0 passes |
| `finalize-splits-zones-with-one-build` | 2 | 9fb596bc | Zones that had one build have none in common after `finalize`. No job moves, and nothing warns |
| `upgraded-worker-fails-jobs-that-use-a-schema` | 2 | 9fb596bc | A job that loads an XML schema by its URL fails on the upgraded worker |
| `a-word-ties-a-job-to-another-kinds-jar` | 2 | 9fb596bc | The text `"version"` in a job's code puts another kind's jar in its fingerprint |
| `full-list-calls-a-paused-job-running` | 3 | Older | While the sink is silent, with exit code 3 |

Only the last needs a fault. Each showed in 2 of 2 runs, and passed one run with `--control`.

Five come from two choices in 9fb596bc. The loader serves less than 0.5.0's did under the same former fingerprint, and the new fingerprint depends on things that change no byte that a job loads.

## What held

Each of these was run once.

- **A rolling upgrade, a return to 0.5.0, a second upgrade and `finalize`,** with two zones, 18 jobs, two versions of a kind, a library, a multi-release jar and this checkout's Node workers. At each of nine stages every job paid, and at six of them jobs of both languages were moved both ways. The ledger had no gap or repeat. That includes a new worker in an old zone, zones that are finalized at different times, and a worker of 0.5.0 in a finalized zone.
- **Leading zeros** were found among 2,199 ids and 2,499 keys: in the inbox, in steps that paid nothing, after a skip, after a move, and for `0` beside `00`.
- **With the off-site log away, the sink frozen or a zone dead,** `job show`, `retire`, `pause`, `send`, `import`, `history`, `code accept` and `code drop` exited with 3. An unknown id was not called missing. No run gave exit code 2 after a change.
- Reading `Amounts`, `ColumnSum`, `Operation`, `Changes` and `SendHandler` gave no fault. `--sum` was run only on plain amounts.

## The tests that the commits changed

All changed tests in `client` and `cli` were read, and none was run. No file was deleted. They are as strict as before, except for these.

| Test | Change |
| --- | --- |
| `RestoredSinkIT.listLoans` | **Weaker.** `ok` became `run`, with no check of the exit code, so 0, 1 or 70 passes too. It should expect 3 where its comment says so |
| `KeysIT` | **Its expectation gave way to the code,** from 2 to 3. A `--revoke` with no newer key can never succeed by a repeat, and now says that part of it may have taken effect |
| `RowFileTest`, `MadeUpFilesTest` | About 60 cases of totals, notes and rows above the header went with the guesses that they tested. The required count replaces them, and is tested. Refusals by count no longer name a line |
| `RollingUpgradeIT` | It starts from 0.5.0, so it no longer covers 0.4.1, from which upgrading.md still describes the way |

`ShardsIT` now expects 3 from `job show` with a dead shard, and checks more of the text. The protobuf baseline is binary, and was not compared.

## Leads

Seen once, with no script:

- With the log away, `job list --zone east --status paused` lists a pause that is not shipped, and exits with 0, while `job show` declines to. `job send` says "has ended" of a Retire that is not shipped. No recovery was tried after either.
- If keys are numbers, one dead zone makes `job send --file` send nothing, even to other zones' jobs.
- In a finalized zone, `code list` shows one build under two fingerprints while a worker of 0.5.0 runs it.

From reading only:

- One dead shard stops an import of numeric ids for every shard (P12).
- A job's jar whose `Class-Path` names a file that is no jar, such as a `.pom` or a `.so`, now keeps the worker from starting.
- If five workers have jars that differ only under `META-INF`, the fifth pin at `finalize` drops the first.
- The changelog has no steps for 0.6.0. It needs the required `--count`, `--new-numbers` for senders, and the loader's new rules.

Not tried: refusals across a zone's election, several shards, takeovers and write-offs, and load with random faults.
