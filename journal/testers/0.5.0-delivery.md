# Testing delivery to a bank

A model tested [delivery](../delivery.md), `job history`, `job skip` and `ledger check-database` on real processes, at 03992cfa, on three cores of a busy machine. It had a bank, jobs and a checker of its own. No payment was lost, doubled, changed or out of order.

## Finds

| Find | Cause |
| --- | --- |
| While the off-site storage was away, `job history` left out the newest steps and the instructions that they had consumed, and exited with 0 | It read only shipped steps, and took an empty page for the last |
| `check-database` passed a database that lacked its last 1,166 steps of 1,216, while the feed was down | It took its end from the tables that it checks |
| After `--import-database`, a rejection that its job had already paid again was listed as one that no job could take | The sink ignored that the job's inbox was in doubt |
| `custody deliver` did not learn of a recovered sink while the old, halted replicas still ran. It did within 2 s once they were stopped | A client asked for news only at sites to which it was connected |

The first three are mended, and their scripts were run again at db4282d7, as was the run with faults, with another seed and 19,861 right payments. The last [was mended later](../bugs/halted-sink-keeps-its-clients.md).

## Tried

| Tried | Result |
| --- | --- |
| 60 jobs, and a bank that rejects, asks for retries, hangs and fails before or after it pays. 14 faults among kills, pauses and a drain, and two recoveries | 21,017 payments were right, with 354 released. Each live job's invoices were paid once, and each other rejection was kept |
| Jobs of 0.4.1, through a rolling upgrade, finalizing, an archive and a recovery | Their ids never changed |
| Delivery from the archive, with a delayed job. `delivery end`, and then everything posted again | Right. No job heard an answer twice |
| A recovery from an old log and the database, with a job created since | The ids and the tables were right |
| Status 503 for 50 s, and a cold start of the sink | It caught up in 15 s after the first, and went on by itself after the second |
| 2,000 rejections at once | Each job's new payment reached the bank within 1.6 s |
| Skips of instructions and of an answer, and a replay after them. A conflict in row 1,501 of a file | Right. No row after that call was sent |
| 80 delayed payrolls with 4.6 million payments | All arrived, and `deliver` did not run out of memory |

## Leads

- With those payrolls, one read of the sink went unanswered for 10 s in each of three runs. The cores were full, and no other cause was found.
- With a slow bank as well, a small delayed job stood still for 30 s behind them. A delayed job may read 64 steps after one that paid nothing, however big those are, and 64 such reads may be open.
- By the code, `JobTester` differs from the sink if a job sleeps through more than one step's instructions and then awaits: its last batch sees the present, and not its last instruction's time.

## Not tried

Two shards, TLS to the bank, takeovers, write-offs, `offsite=none`, wrong clocks, full inboxes and the worker in Node.js. `JobTester` was only read.
