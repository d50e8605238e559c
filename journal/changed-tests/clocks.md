# Tests changed with the rule for wrong clocks

`LeapsTest` is now `WrongClocksTest`. Its tests that are not listed here are unchanged.

| Test | Old claim | New claim |
| --- | --- | --- |
| `whileClocksAreBehindAJobAsksAgainSoon` | While the clocks are a day behind, a due step waits, and asks again every 5 s | `whileClocksAreBehindAJobPaysOnTime`: it is paid, to the millisecond. The 5 s are still checked for format 4 |
| `clocksThatWereBehindFromTheStart…` | Steps keep their times through a jump of a day, and a reboot of every machine | The same, but the operator accepts the jump before the reboot |
| `aReplicaThatStaysSilentIsTakenToHaveStopped` | After a day's outage and 10 s, a step is paid | The outage is ten minutes, and `status` names the wait. A day now needs the operator: `afterALongOutageOfEveryMachine…` |
| `aSuspendedLeaderAndAnOutageMoveNoSchedule` | A day's outage with a reboot of every machine moves no schedule | The outage is 30 s. `afterALongOutageOfEveryMachine…` makes the old assertion for a day, after `--overdue pay` |
| `clocksThatStartDecadesBehindPutNoJobToSleep` | Once they are set right, the job pays each minute | Until then `status` says that nothing pays. Then the wait is exactly what is left of the delay |
| `DueTimesTest.withOneReplicaDownAndOneClockWrongAFirstStepWaitsUntilItIsMended` | A first step waits until the wall clock is mended | It is paid, and the next is due at exactly its true time. The old assertions are kept for a machine whose monotonic clock is wrong too, where the mend takes 10 s more |
| `DueTimesTest.aRepeatThatMeetsADisputeDoesNotOversleep` | The same assertion | The monotonic clock is wrong too, since a wrong wall clock alone no longer makes a dispute |
| The simulator's fault `jumpClocks`, at the sink | The leader's monotonic clock jumps ahead, and each new leader has another | Three machines keep their clocks across terms. Only the first machine's monotonic clock jumps ahead, whether or not it leads, since the rule trusts a majority of them |
| The simulator's `NEVER_EARLY` | No step is early at all, with one wrong clock | The same in those seeds. The 35% that move several clocks allow a second, and the limits in the manual |
| The simulator's `SETTLES` | A job is overdue by the sink's due time | By the same time, converted to the true time, plus any time that the shard could not count. `ON_TIME_AGAIN` and `TRUE_DATES` are new |

A second reader (a model) compared the rows for `LeapsTest` and `DueTimesTest` with the changes since b6e5f822. Each replacement is as strict, except where the rule itself changed, as the row says. The two other tests that left `LeapsTest` are listed in [formats.md](formats.md) and [gate.md](gate.md). The reader did not check the simulator's rows.

## The model's exception for reboots

`clocks.cc` failed two of its own cases from its first commit, which the first whole run of the tests showed. In the trace one machine is suspended and stays silent. The other two then reboot, and most wall clocks are a unit ahead. A step is paid a unit early.

No machine then has a count that can be used, so the shard is as blind as after three reboots, and the same bound of an hour holds. The manual already said that a machine which stays silent while the others reboot counts as rebooted too. The model made that exception only for three real reboots.
It now makes it whenever no machine's count has reached the note. That is wider than before. Each of the model's nine mutants is still caught.

A second reader (a model) checked this section, and accepts the change.

- **The manual admits it, though not in the sentence that is cited.** In the trace the suspended machine is silent only until the reboot, and it answers the last comparison. The limit in `docs/sink.md` is about a replica that stays silent for 10 s after the reboot, which the model leaves out. The first promise in `docs/promises.md` does cover the trace: every machine "was rebooted, suspended or down at the same time". `docs/sink.md` could also say that a machine counts as rebooted if a suspension has left its count behind the note.
- **The Java does the same, by reading.** `Timekeeper.count` drops a count that is behind the note, and calls `afterOutage` if none is left. The Java moves its note only once a minute. After a shorter suspension it may therefore keep the count, and the step is then late and not early.
- **The hour holds.** `afterOutage` believes at most an hour past the note. That bound is for each such restart, as it was before. With three faults, the model also holds if it allows the hour only once.

The reader ran the case `FAULTS=3` before and after the change, and did not run the mutants.
