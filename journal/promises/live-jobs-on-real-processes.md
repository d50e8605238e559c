# Live jobs and versions on real processes

A second reader (a model) tried these on three zones and a sink, each of three replicas, with an off-site log and PostgreSQL.
The jobs came from its own jars. Each version of `loan` pays another amount and refuses another version's state. Each payment names the job's running total.
After each trial, the ledger was checked for gaps, wrong totals and falling versions. None was found in 56,724 payments.

## What held

| Trial | Result |
| --- | --- |
| The release procedure for 67 jobs, during a drain, with a worker killed | Exact. `code drop` refused until the upgrade, and the jobs then ran without the old jar |
| Upgrades of paused, sleeping and failed jobs, and from 2 straight to 4 | Exact. The failed job paid again |
| An `upgrade` method that throws, or hangs | Only that job failed. The next version mended it |
| `job create --code-version` | Works, and refuses a version that is not accepted |
| A changed jar, after SIGTERM and after SIGKILL | It paid nothing. `/readyz` gave 503, and `status` named the worker |
| A zone that lacks a version | Moves and `drain --to-standbys` kept away from it. After a takeover its jobs failed, and named the version |
| 0.3.1 with a jar, upgraded process by process and finalized zone by zone | Jobs paid and moved at each stage, also with a worker of 0.3.1 |
| 20,000 instructions sent twice, and 102,500 to a paused job | Exact totals. Those past the inbox's limit were refused |
| Queries that hang, spin, throw, or answer too much | Refused, and the job went on |
| Every worker killed after the payments were archived | The same totals |
| A search for a marked instruction in the sink's disks and logs, its off-site log and archive (both unpacked), and the database's files and dump | Not found |
| `drain undo`: a dry run, a repeat, and with the off-site storage away | Every job came back |

## What did not

- [A standby ran a version that it had not accepted](../bugs/standby-runs-an-unaccepted-version.md).
- [New instructions were called repeated](../bugs/new-instruction-called-repeated.md).
- [Zones logged instructions' text](../bugs/instructions-in-the-zones-log.md).
- [Waiting instructions stopped moves](../bugs/waiting-instructions-stop-moves.md).
- [`code drop` ignored standbys' copies](../bugs/version-dropped-before-it-is-copied.md).
- [`code accept` brought a dropped version back](../bugs/accept-undoes-drop.md).

## Limits that remain

- A job that ends at a cut-off takes late instructions into its last step. With more than 1,000 of them, it fails.
- A job that has ended cannot say whether it had a key, since its salt is erased.
- A plain job that is upgraded to a live version takes instructions only after its next step.
- A file cannot give one key to several jobs.
