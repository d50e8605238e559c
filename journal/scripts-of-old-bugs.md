# The scripts of old bugs, on 0.5.0

Each bug that a tester (a model) reported came with a script, which shows it on real processes. The scripts are not part of the project. Those of released fixes had not run since [two lines of work were joined](join), so we expected regressions. [The run before 0.4.0](promises/scripts.md) is the last that is recorded here.

**No script found an accidental regression.** Four still show harm, each by a decision, and [the known issues](../docs/known-issues.md) have them.

| Scripts | Commit | Ran | Passed unchanged | Passed as a changed copy | Still show harm |
| --- | --- | --- | --- | --- | --- |
| The bugs of 0.3.0, 0.3.1 and 0.4.0 | 473059e2 | 178 | 166 | 8 | 4 |
| The bugs of 0.4.1, and of the work that was joined to it | dd707d1c | 25 | 24 | 1 | 0 |
| Those with `--control`, which leaves out the trigger | dd707d1c | 25 | 25 | 0 | 0 |

Later commits changed clocks, recoveries, listings, drains and handovers. So scripts on those subjects ran again, as copies where there is one: 25 at 92b1bd03, and 28 at f565ec82. All passed. `./custody demo` passed at 2915be41 and f565ec82.

The 32 cores were shared, with a load average of about 100, so these runs say nothing about speed. The table counts each unchanged script's first run.

## Scripts that still show harm

| Script | What happens | Why | What passes |
| --- | --- | --- | --- |
| `drain-sends-jobs-to-a-broken-worker` | One job of 60 stops, on a worker that had already failed five, and the drain exits with 0. With 0.4.1 none stopped | [Canaries replaced rehearsals](canaries.md) | A copy that allows one job to stop, if the command names it. **That is weaker** |
| `second-verdict` | A job that is sealed to a restored zone waits, though the sink has that zone's Abort. With 0.4.1 it returned by itself | A restored zone [signs nothing](../docs/promises.md#after-a-zone-is-restored) | A copy that recovers the zone, also with `--twice`. **That is weaker** |
| `new-client-believes-a-halted-old-sink` | This release's client takes the short answers of a restored sink of 0.3.1 for whole | [The code for that](bugs/new-client-believes-a-halted-old-sink.md) was deleted with the rolling upgrade from 0.3.1 | A copy whose sink runs 0.4.1. **That is another case** |
| `third-zone-stalls-a-move` | A sink with `offsite=none` restarts while a zone is down, and nothing pays. So it was in 0.4.1 | [Only that zone may know of a loss](bugs/third-zone-stalls-a-move.md) | The script with `--offsite` |

## Scripts whose assumptions failed

Each failed unchanged, and its copy passes.

| Script | What it assumes | The copy |
| --- | --- | --- |
| `finalize-pays-hours-early` | 0.3.1 can be upgraded one process at a time | Upgrades with a stop. It still fails on 0.4.0 |
| `replay-from-archive-stalls-upgraded-jobs` | An empty directory is an archive | Runs `ledger init-archive` |
| `hung-archive-is-never-read-again` | The same, and that all its files are in one folder | Runs that command, and copies every folder and label into the storage that hangs |
| `alarm-outlives-write-off` | An audit is incomplete after a write-off | Requires it to pass, and to name the write-off and the number of stranded jobs |
| `bad-sector-is-never-repaired` | Large states are in RocksDB's tables | Damages a file of values |
| `transfers-misses-moves-sealed-between-pages` | `move --file` opens 4,000 calls at once. It now opens 500 until some are answered | Runs eight such commands. It still fails on 0.4.0 |
| `import-pays-summary-rows` | The sink has a move's Admit by the time the command has exited. An Admit may now wait 200 ms for company | Waits up to 5 s. The Admit was there at the fourth look, and looks were 50 ms apart |
| `next-format-stops-sink-followers` | Twelve restarts of the leader bring each replica to lead. But a leader hands over to the follower that it judges fastest, as in 0.4.1, and the upgraded one never led. Busy cores are the likely cause: at a load average of 30 the script passed unchanged, in one run. The failed run kept no log of the choices | Pauses the other follower during the handover. It still fails on 0.3.1 |
| `visits-says-never-for-a-move-that-a-takeover-voided` | Dropping packets to a zone's ports cuts it off. See below | Drops both directions of every flow |

Two more passed unchanged, but proved nothing, since `ledger archive` refused their empty directory: `future-payment-blocks-archive` and `archive-ignores-its-limit-after-a-failed-run`. Both also pass with `ledger init-archive`.

The changelog lacked two of these changes, and now has them: the wait of an Admit, and the client beside a sink of 0.3.1.

## A cut that leaked

`visits-says-never-for-a-move-that-a-takeover-voided` failed in its set-up: z03 kept a job for 90 s that a takeover should have ended. That looked like a stall after a heal. It came again in 8 of 19 runs of a copy that printed more.

In each one that printed it, the sink had the Seal or the Admit *before* the takeover, through what the script took for a cut. So z03 was right to keep the job.

| Guess | Result |
| --- | --- |
| The kernel resends a closed socket's data, which no rule by group matches | Wrong. A counter saw no such packet in a run that leaked |
| The calls go out on a connection that the other zone dialled | Counters showed that two zones' traffic all goes to one of their ports, since [two processes share one connection](../docs/protocol.md#links). So calls on a connection that z02 had dialled passed, and z02 could relay them to the sink |

With both directions dropped, 8 runs of 8 passed. **A test that cuts two zones apart must drop the answers too.** Other scripts cut in the old way, so their cuts may begin a second or two late.
