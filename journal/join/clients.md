# The join: the client, the command, the console and upgrades

"Main" is 0.4.1, and "the branch" is d0b71365. [The changed tests](../changed-tests/0.5.0-clients.md) are listed apart.

## Choices between the lines

| Problem | Chosen | Why |
| --- | --- | --- |
| Is a lineage broken if a zone lacks a record that it wrote? | No, as on the branch. The audit reports it | Copies and the sink's records prove the chain, and exports must outlive a restore |
| `job retire` of a job that was taken over is refused, since its old zone is silent | Keep that. The refusal names the command with `--zone` | A zone that is only cut off still lists its copy, which is the very mistake that the check stops |
| Released verifiers reject a line with the sink's signature | The client asks for it only from format 7 | An upgrade then breaks no auditor before `finalize` |
| The console's marks, `job list`, drains' endings and write-offs | Main's, with the branch's columns and forecasts | Main's have the fixes |

Four things merged cleanly and were wrong. `code` missed a zone that the federation file lacks. `job pause --file` trimmed an id that exists. The console believed a pause on a false branch. A retirement took a lost job with a new epoch for settled.

## Auditors across a Takeover (C3)

[The bug's account](../bugs/visits-says-never-for-a-move-that-a-takeover-voided.md) has the rule, and `NoWithoutProofTest` a case for each question.

- We first meant to give each Takeover an `OverruledBranch` of its own. The rule for former holders already doubts the absent zone. So one function lists every branch beside the chain, and the code for marked Aborts is gone.
- A job that left by a Takeover gets a row in `departures`, and not only a sentence, since scripts read rows. That costs a read of the sink's list, for a zone that has had standbys.
- `departures` of a recovered zone lists what the sink took, and still exits with 3. A Seal that no other zone decided leaves no record anywhere.
- The branch's Admits reach the sink later than main's. `ConsoleAlarmsIT` then lost a zone in between, and `visits` put the job with its sender. The auditor now reads the sender's copy.

## Upgrades

A replica asks its siblings once, as it starts, and exits if one of 0.4.0 or earlier serves. `status` reports `upgrade_needs_stop` before anything is touched. `HealthTest` has both rules.
The streams' protocol number cannot do this, since 0.4.0 and 0.4.1 state the same one. So only `status` notices an old release in another site, or a 0.4.1 that was never finalized.

### Why `RollingUpgradeIT` can fail on busy cores

We made three runs on two busy cores. The worst payments were 1,571, 1,009 and 927 ms late by the fair clock, against a limit of 2,000. Its limit and its clock are unchanged.

- Nearly every payment that was over a second late belonged to the shard that was being restarted. In the two runs that listed them, none came while a zone was. We first suspected a timeout after the handover, but workers found the new leader within 0.3 s. Nine restarts of a smaller cluster's sink made no payment 0.6 s late.
- We then read `schedstat` for a shard's threads, during the same restarts on cores that other tests shared. The leader's loop needs 8 to 9% of a core for this traffic. With about eleven runnable threads on each core, it got just that, and was never idle. After a handover to a replica that had never led, its queue grew for ten seconds.
- So **the test judges speed once a leader's loop is saturated.** A queue then grows without bound, while `FairClock` slows only in proportion. That fits the branch's two failures, one of which came with that clock at a fifth of its speed. The failure at 8030cc60 kept no logs. It may instead have been [the stall](../bugs/dial-answered-by-a-stopping-replica.md) that 0.4.0 has and 0.4.1 lacks.

The two tests now come first in `lab/runner/durations`, so on 16 cores or more they get the slots of four cores. Each prints its late payments, and what it was doing then.
On two cores that other work shares, they can still fail. A clock that slowed with the square of the starvation would end that. It would also be less strict there, so we did not make that change.

## The console

| Fault | Now |
| --- | --- |
| `up` during a write-off | [Fixed](../bugs/up-undoes-a-recovery-during-a-write-off.md) |
| A lookup does not say that a restored zone has forgotten the job | It says that the job pays nowhere. The overview has since come to count and name them (`ForgottenJobs`) |
| "Record 1 is missing" above record 1, a wait of 30 s for a fork, and wrong advice about a lost zone | The branch's fetcher cures all three. "Unfinished moves" now says "declared lost" |
| A stranded job lacks the warning to create no job yet | Every stranded job has it, since one shard cannot speak for the rest |
| Three small ones | Reworded or redrawn |
