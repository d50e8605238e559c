# The fixes of marks and small disks

By the tester of the fixes to marks and small disks (a model). I read 8be6bf2f, 33d57bbb, 907cb419, 989b8c72 and 4e2cc158, and ran unchanged processes of 71113d88 for about 25 minutes.

## Finds

| Find | Rank | What happens | Runs |
| --- | --- | --- | --- |
| `lost-end-recovery-says-no-money-moved` | 1, narrow | After `ledger recover --lost-end`, the report and `status` say that nobody has paid the steps in doubt. The bank had paid 29 of 30. The flag is not stored with the recovery | 2 of 2. The control passes |
| `rehearsals-mark-halts-the-true-sink` | 2, narrow | A recovery is rehearsed on another network, with its federation file beside the true one. Both use one `.marks`. The next `custody payments` halts the true sink for good. 8be6bf2f caused it | 2 of 2. The control passes |
| The simulated reader always shows a mark | 3, a test | See the verdicts | By reading |

## What held

**Small disks,** in one run with three zones, 24 jobs of 64 KB and 5 live jobs.

- The leaders of a zone and of the sink were left 100 MiB. Both handed over, and `status`, `/readyz` and `may-stop` were right. Both caught up once they had room, and no replica exited.
- A zone with 330 MiB free moved one job and drained 23.
- The sink paid again after its leader's restart, and after a cold start. My script failed those two checks, since it took its first reading while the gate was shut. The ledger showed that jobs paid. I mended the script, and did not run it again.
- All 8,292 steps were paid once, from the right state.
- No live job saw a far deadline. Steps after sleeps of 30 s were 133 to 181 ms late.

**Drains,** in one run with only the zone's own operator. With a job sealed to it behind a cut, the drain exited with 3. So did a repeat, and a run with the sender frozen. It exited with 0 after the heal, and beside a stopped zone. A worker with an old file found its zone after all three replicas were replaced.

**Marks,** in two runs of three recoveries each, with `custody payments` running throughout.

- A whole log was taken 4 times, and the reader went on. An old copy was refused twice. `check-backup` passed 6 times.
- After `--lost-end` the reader was refused until its mark was deleted. Delivery went on, and no step had two ids.
- One check failed because my script gave `release` a CSV file.

## Not tested

- **`ledger release`.** My recoveries with a dead worker left no step in doubt, so they released nothing. One run of `release-pays-another-builds-amounts` met my time limit with no verdict.
- The clocks after a reboot, and the sharing of the sink's room. I only read them.

## Verdicts on changed tests

These are by reading.

| Test | Verdict |
| --- | --- |
| `LedgerReader` | **Weaker.** Its mark halts a restored shard first, so its checks no longer cover a reader with no mark. The list of changed tests lacks it |
| `RecoveryIT` | Stricter. It also expects the refusal |
| `LostCountTest` | As strict. The round trip is 0 in the earlier cases |
| `DeliveryTest`, `ReleasedLogTest`, `QueriesTest` | As strict. They only give new arguments or methods |
| The planted `state-stored-past-the-log` and `dry-run-ends-the-wait` | As strict. Only their context changed |
| The scripts `release-pays-another-builds-amounts`, `check-backup-passes-a-log-that-recover-refuses` and `optools.py` | As strict. Only their set-up changed |

## Leads

- States left the last of a zone's disks 298 to 303 s after their jobs, with one replica out of disk. That is at the limit of five minutes. A job that leaves just after the replica stops may pass it.
- A replica that is out of disk and behind does not resume when a second one dies. The sink then had no leader, and `status` said to check the links. The manual says that it stops only while a majority has room.
- A zone reports its least round trip ever. If the sink comes back nearer, the count may run ahead by half the difference.
- A worker's call for its zone's addresses has no mark, and it takes the reply's. A restored sink that has resumed might so displace its mark.
- A zone that is finalized only after the lost step counts as knowing its past builds. It kept no dropped build, or worker with no fingerprint, from before.
- If every zone has a new leader since the sink was lost, `recover` takes an old copy of the log with no warning.
