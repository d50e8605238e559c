# A job is given up only on a final no

## The problem

A write-off cannot be undone. In 0.5.0 a standby let it become final after four rounds in which it had done nothing, which is about 7 s. Each thing that was merely slow or shut had to be added as a reason to count a round as busy. Testers found five that were not:
[a late Admit](bugs/write-off-outruns-a-late-admit.md), [a closed standby](bugs/write-off-strands-a-closed-standbys-jobs.md), [a withdrawn report](bugs/write-off-trusts-a-withdrawn-report.md), [a slow fetch](bugs/write-off-outruns-a-slow-fetch.md) and [a note that had not been heard](bugs/replaced-standby-withholds-its-copies.md).

## The design

`Judge` gives each job one of four verdicts: take it, fetch its state, not now, or never. The takeover, its dry run and its explanations all ask it. A zone has finished once one whole round has found only "never".

That round may be out of date, since another zone can still bring a record that leaves a job to the lost zone. So the shard's leader has a stamp, which changes with each such record and with each absence. A report counts only under the present stamp.

| Question | Options | Choice |
| --- | --- | --- |
| How does the shard know that a report is current? | One more round once all have reported. Waves until one is quiet. A stamp | A stamp. One more round is too few, since that round can itself bring an Admit. Waves need each zone to remember, across elections, whether it acted |
| Who waits for a move with the lost zone? | Every zone lists the lost zone's jobs. Its standby asks the other end, and gets an answer. Its standby waits while the head is a Seal | The last. The first reads the whole ledger once for each zone. The second needs a message that 0.5.0 does not answer. The standby can see for itself the two cases in which no verdict can come |
| How does an operator give up? | A flag. A count | A count, with the stamp. A flag would also strand a job that joined after the operator had looked |

The stamp and a giving up are kept only in the leader's memory, so they need no format. After an election each zone makes one more round, and the operator repeats the command.

## Costs

- A write-off waits for as long as a standby is closed, full or restored, until the operator acts.
- With nothing to save it is final after one or two rounds, which is about a second.
- A takeover reads one more row for each job, ahead of time and on another thread.
- A zone of 0.5.0 sends no stamp, and is believed as before.

## Checks

`LastChanceTest` has a script for each case. Seeds check `SAVABLE_IS_SAVED` as each write-off becomes final, and `DRY_RUN_AGREES` at the end of each run that has standbys. `closed-standby-says-never` and `dry-run-ignores-a-wait`, in `lab/planted`, show that both can fail.
