# recovery-guesses-what-live-steps-saw

**Found by** the tester of recovery (a model), on real processes. Rank 1. No release had it.

**How it showed.** The off-site storage was taken away for 9 s, and the sink was then destroyed and recovered.

| Job | What happened |
| --- | --- |
| One that pays each period, with `SleepUntil` | Its four steps in doubt were all listed as the first period. The sink then paid the other three periods. An operator who settled the list would have paid seven times for four periods |
| Netting, after an instruction that was not yet acknowledged | Its step in doubt saw tomorrow's cut-off, and was listed with the net payment. The job then failed, with an acknowledged instruction in its inbox |
| One that was created after the log's end | Its instructions were refused, as "not a LiveJob" |

The simulator also showed a cut-off that consumed an instruction from after it.

**Cause.** Only the lost payment recorded the time and the instructions that its step saw. The recovery guessed them, and the job was replayed with the guess. The simulator stopped checking a live job once it had lost a step, and the recovery's seeds had no live jobs.

**Fix.** Rule S9: a live job's step is confirmed only once it is shipped. A recovery can then lose only the last step, which no reader or worker has, so it is paid as a new one. The guess is deleted. If a live job has a step in doubt all the same, it fails and says why.

**A second cause,** which seed 61 showed once the books followed live jobs through a recovery. A worker had computed a step from an unshipped instruction. The recovered shard gave that number out again, and took the old write, since it compared only the time and the count. An input now has a hash of its instructions, which the write repeats.

| Other option | Why not |
| --- | --- |
| Workers report each step's input | A dead worker reports nothing, and a stored state can be past the step |
| Ignore what is reported of live jobs | A stored state can be past the log, and can hold an instruction that its client sends again |
| Hold the reply until the step is shipped | A request also has other jobs' steps, and slow replies shrink their window. `NOT_YET` moves the job to a line of its own |

**Cost.** With an off-site log, a live job takes about five steps a second at most, and writes each at least twice. It waits while the storage is away. The effect on many live jobs at once was not measured.

**Tests.** Four scripts of `RecoveredLiveJobTest` failed before: the period, both cut-offs and the first step. A fifth fails without the hash. `RecoverySeedsTest` now also runs with live jobs.
