# Trying the recovery of zones, confirmed exports and imports

A tester (a model) who wrote none of these followed the manual on real processes. Every site had three replicas. Jobs came in pairs: one counted its steps, and a live one added up its instructions. Each payment carried its job's running total, so a stale state would show.

## What held

| Run | Result |
| --- | --- |
| After z01's backup, jobs moved out, in, out and back, and in and out. Others were created, retired, paused, resumed, upgraded, instructed or left in flight. There were standbys and two shards, and the old worker ran on. The leader was killed during the recovery, which was then run again | No job was lost, and pauses held. All 3,674 payments had exact totals. Repeated keys added nothing. The audit passed, also after a drain |
| The same moves with no standby, and with keys rotated after the backup | Just the four jobs that had come since were listed as lost. The rest paid. This run sent no instructions and retired no job |
| Whole replica directories were restored, after a rotation and a new policy. Then the same backup was used again, with the other zone restored too. Then the first true disks were put back. Then the zone was taken over | No job was lost at any stage. Each audit passed, and all 1,722 payments had exact totals |
| z01 was cut off, was asked to pause and move jobs, and was taken over. The off-site log went away. The sink was recovered without z01, which came back from a backup and was recovered | Of six exports, each job's earlier one began its later one. The one made while the log was away was unconfirmed. The void pause was not called done. The audit passed. The gaps in the ledger were not compared with the list of steps in doubt |
| The sink was recovered from a bucket that also held its archive, and the worker was then killed | The paid steps and the 10 in doubt made up each step once, with exact totals. `check-backup` passed |
| The sink was recovered from an old copy of its log, with `--import-database` | Jobs that were created, moved or resumed after the copy paid on. Live jobs failed, as the manual says |

## What did not

- [An import converted a state twice](../bugs/import-converts-a-state-twice.md), and the job paid from it.
- [A restored zone denied its history](../bugs/restored-zone-denies-its-history.md) to auditors.
- [A repeated retirement was called done too soon](../bugs/repeated-retire-is-done-too-soon.md).
- [A restored zone reused a standby note's version](../bugs/restored-zone-reuses-a-notes-version.md).
- [A lost job hid its pause](../bugs/lost-job-hides-its-pause.md).
- A recovered zone ran a version that it had not accepted. The tester of live jobs fixed that.

One false alarm is left. `status` failed while a resumed live job paid the steps that had fallen due in its pause, and blamed the worker.

## Not tried

- Whether a step after one in doubt is early. Only the simulator checks that.
- A zone's recovery after a version was dropped, during a drain, or with a third zone.
- An import together with a takeover or a write-off.
