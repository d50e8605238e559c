# Checks of the simulator that changed

| Check | Old claim | New claim |
| --- | --- | --- |
| `ON_TIME_AGAIN` and `NEVER_EARLY`, after a reboot with wrong clocks | Only a reboot of all three machines is excused | So is a reboot of two, if the third then stays silent for 10 s. The manual already had that limit, and seed 4013279 met it |
| A suspended machine | The end of a pause, or a heal, woke its leader, which then ran while both clocks stood still | Its leader sleeps until the machine resumes. No check changed. In seed 11547 the woken leader began a schedule 2.8 s in the past |
| `NEVER_EARLY`, in seeds without `ClockFaults` | No step is early at all | The same, until clocks of two of a shard's machines are ahead within 2 s of each other. From then on a step may be a second early, as the manual says and as seeds with `ClockFaults` already allowed. A machine whose monotonic clock has jumped counts as ahead for the rest of the run |
| `ONE_CHAIN`, in `Books` | The sink never leaves a record that it took | A recovery may lose a Takeover that was not shipped. The checks then follow the chain as it would have been without it |
| `INSTRUCTED_ONCE`, for acknowledgements | A key always keeps its number | The same, unless a lying holder has sealed the job with a false state and salt. Keys are hashed with that salt, so the sink cannot know them again. The steps of such a job were already exempt |
| `SETTLES`, for instructions | Five minutes after the heal, no live job has an instruction waiting | The same, unless the date has jumped forward and the job is still paying the steps that the jump made overdue. It must be paying, and be behind by no more than the clocks were set. In the two seeds that showed this, the date had moved by 10 and 27 minutes, and the job had a step for about each second of that. Nor is a job that named an instant while the date was behind, until that wait has been counted. [The calendar's rule](../calendar.md#instants) makes that one step late by the date's error |
| `EXACT_WRITE_OFF` | A stranded job is listed with the last step that was ever paid | It is listed with the last step that no recovery has lost. No seed had both a write-off and a recovery before |
| The heal, in seeds with versions | Zones keep the versions that they happened to accept | Every zone accepts them all. The check of evictions is unchanged, and had failed where no destination accepted a job's version |
| `SETTLES`, for copies | A copy reaches the checkpoint that was first seen in any zone that held the job | It reaches the one that was first seen in its own holder. A former holder that has yet to learn of a Takeover can have a later one |

## Seed 1729

Step 14 of a job was paid 4 ms early. The manual promises no early step with *one* wrong clock, and these faults were meant to keep to one. The trace shows two, with the third machine down:

| Time, ms | On the job's shard |
| --- | --- |
| 15,995 | Replica 2 goes down |
| 18,926 | Both clocks of machine 0 jump, its monotonic clock forwards. The shard's replies give no time from here on, so no majority agrees, and the shard cannot give that clock a new origin |
| 24,763 | Machine 1's wall clock is set 116 ms ahead. That fault sets the other wall clocks right, but it cannot set a monotonic clock |
| 24,857 | A worker's clock jumps by 975 ms, so it writes early |
| About 25,050 | Both running machines say that the step is due, and it is paid |

So the simulator broke its own limit, and the product kept the manual's bound of a second. `ScheduleTest.twoClocksThatAreAheadPayAStepEarlyByTheSmallerError` makes the same two faults of the clocks, and checks how early the step is.

## A second reading

A second reader (a model) checked the seven rows against the diff, and found each true. The list leaves out these:

- A seed that destroys a shard has no liar, no fork and no `ClockFaults`. It restores no site while the recovery lasts. So no seed tries those together.
- A query may answer from a step's state either before or after an upgrade converts it.
- `RESTORE_IS_NOTICED` is stricter. It now covers every record but an Abort, unless a shard was restored too.

Another second reader (a model) checked the row on a reboot of two machines against its commits. The check is looser, by the limit that the manual states.

## Planted bugs

That reader also checked these changes, which were not listed.

| Planted bug | Change | Finding |
| --- | --- | --- |
| `reclaim-on-timeout` | A script catches it, in place of the fixed seeds | It must still break `ONE_CHAIN`, and did |
| `sink-counts-a-jump` | A unit test catches it, in place of the fixed seeds | It must still pay a step early, and did. CI no longer shows that random seeds find these two |
| `takeover-answered-before-shipped` | It removes two guards, where it removed one | The test is the same. No planted bug shows that either guard is needed by itself |
| `forgotten-request` | It follows a line that moved | The bug, the test and the expectation are the same. This one was only read |

Nineteen planted bugs expected a text that almost any failure has, such as "expected". Each now names the promise or the assertion that it must break, and each was run and caught.
`VersionsTest.aReplayFollowsEachVersionInTurn` gained an assertion for that, since `earlier-version-forgotten` had only made it time out.
