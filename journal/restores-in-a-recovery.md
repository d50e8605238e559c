# Zones that are restored amid a recovery of the sink

## The problem

A recovery rebuilds the end of a shard's log from what the zones know. A restore makes a zone forget. Seeds kept the two apart, because 17 of 400 failed when they did not.

Now a seed that has both lets them overlap, and usually begins a restore while the log is behind. Of the first 500 such seeds, 30 failed.

## What the failures were

| Kind | Verdict |
| --- | --- |
| The books kept a record that both the sink and its writer had lost | The checker's fault, and most of the failures. [The books now go back](changed-tests/0.5.0-recovery.md) to before that record |
| [Original disks brought no records](bugs/original-disks-bring-no-lost-records.md) | Fixed |
| [A branch after a lost record never ended](bugs/branch-after-a-lost-record-never-ends.md) | Fixed |
| [A report of lost steps outlived its job](bugs/unproven-steps-outlive-their-job.md) | Fixed |

No seed gave a reader one step twice.

## A branch that the sink can never take

| Option | Verdict |
| --- | --- |
| The sink remembers what it refused, and refuses what follows | It ends forks, but not a gap that nobody can fill |
| The sink refuses any record after a gap, once its recovery is over | A sound Abort can follow a gap, since a reclaim carries no earlier records. A job that writes no record would still wait |
| A recovered zone leaps epochs, as a Takeover does | It voids every other branch at once, but changes what verifiers accept |
| Zones offer no record that the old sink refused | It makes forks rarer, and leaves the gap |
| **`zone recover` goes back to the sink's head** | Chosen. It adds nothing to the path of a move, and an operator decides |

None but the last was built.

## What it costs

- A job whose record both have lost may wait for an operator, even in a sound zone. A move that was done in the log's lost end may be undone.
- A job whose Create both have lost is gone. So may be one that a zone created on a backup, before it noticed.

## Runs

Each batch used new seeds that have both a recovery and a restore, and followed the fixes for the batch before.

| Seeds | Failed |
| --- | --- |
| 500 | 30 |
| 1,000 | 17 |
| 1,000 | 6 |
| 1,500 | 4 |

One of the last four needed no recovery of the sink: [a job's first state was not believed](bugs/first-state-is-not-believed.md).
