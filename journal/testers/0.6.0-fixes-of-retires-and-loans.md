# The fixes of retires and loans

By the tester of the fixes to retires, loans and old payment ids (a model), at 546d4889.
The commits are 786f60cb, 94c10289, 83a6bc52 and fa2f4dcb. I was also the second reader of d548a3d8.
Every run used unchanged processes, on one busy machine.

## Finds

**Retiring hung jobs stops the sound jobs of their kind.** Rank 2, and narrow. 786f60cb caused it.

- The second step of 180 jobs waited for ever on a class's initializer. They failed, and 11 sound jobs of the kind paid on.
- I retired the 180, as [the manual](../../docs/jobs.md#jobs-that-fail) says. 141 of their steps ran again, and took the worker's last threads. All 12 sound jobs then stopped.
- It showed in 2 runs of 2. It did not show with no retirement, nor on 0.5.0, in one run each.
- The pause in `Retirements.begin` opens a new epoch. Only the sink knows of a pause, so the zone starts the failed job again.
- The zone could start a retiring job only when it has steps to replay.

**Two changes to tests are a little weaker, and are not listed.** Rank 3. See the verdicts.

## What held

| Script | Runs | What it did | Result |
| --- | --- | --- | --- |
| `retires-under-faults` | 1 | 360 jobs were moved, drained and retired. Three leaders and a worker died, the storage was away, and the sink was lost | 95 of 282 calls heard "retired", and 180 had no answer. No job stayed paused. None of 3,538 steps in doubt was unknown. No reference among 11,224 lines was wrong, and the audit passed |
| `retires-after-an-excuse` | 3 | The sink was lost during four retirements, with a zone cut off and excused. A new zone joined later | Retirements ended in all three zones. In the last run one job replayed differently. Its retirement exited with 3, said why, and ended once its steps were settled |
| `retires-and-rules-beside-0.5.0` | 1 | One zone went from 0.5.0 and back, beside a standby and a sink of 0.5.0 | 15 retirements succeeded, by either release's command. So did a `leave` rule and a withdrawal |
| `loans-under-faults` | 1 | 300 jobs were drained to a zone that was cut off from its standby. Three leaders died, and the receiver was destroyed | All 292 that were not retired paid on, with 37,041 right payments. The sender kept no state after 88 s |
| `old-ids-wait-for-own-endpoint` | 1 | A sink from 0.4.1 fetched its old records, and restarted | It posted nothing until `--own-endpoint`, and then each payment once. It asked again after `delivery end` |

## Verdicts on changed tests

These are by reading. I ran none of them.

| Test | Verdict |
| --- | --- |
| `AuditIT`, `ExportIT` | As strict. They count one more record |
| `OffsiteLogIT` | As strict. It also sees the zone end the job by itself |
| `UnshippedFactsTest`, and the script `void-pause-is-acknowledged` | As strict. The test still loses a Retire. The script now loses only the pause before it |
| `UnshippedStepsTest`, `SimulationTest`, `OldFormatSimulationTest`, `FailingSeedsTest`, `Campaign` | Stricter. No seed is left out |
| `live_jobs.py` | Looser, as it must be. It accepts any number of pauses of a job that its zone was asked to retire |
| `LentStateTest` | It follows the longer loan, and has more cases |
| The planted bug `state-given-to-any-zone` | The same bug. It applies |
| The planted bug `write-off-final-too-soon` | **A little weaker, and not listed.** A sound script catches it. Nothing shows any more that the seeds do |
| `StateInDoubtTest` | **A little weaker, and not listed.** It excuses z2 too. That zone is drained and no standby, so it looks harmless |
| The script `upgraded-federations-share-payment-ids` | As strict for its bug: a refusal must name the option, and nothing may be posted. It never gives the option, which my script does |
| d548a3d8 | No check is weaker. Its draw comes last, so four fifths of the seeds are unchanged. The rest have new schedules, so a pinned seed among them may no longer reach its bug |

## Leads

I had no time for these.

- A lender goes on offering the state of a job that has retired. A standby may fetch and erase it until the loan ends.
- A zone that reaches the sink only through a relay seems unable to end a retirement, so its drain would leave that job behind.
- `delivery set` does not ask for `--own-endpoint` when it changes the endpoint of a delivery that has begun.
- I did not try archived steps, 70,000 loans, a rule that cannot reach its standby, `drain watch`, or a restored zone with a wish to retire.
