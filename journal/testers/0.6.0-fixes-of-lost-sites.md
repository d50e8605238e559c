# Testing the fixes for a lost sink and a lost zone

A tester (a model) read the fixes up to 17a1d4cb, and ran unchanged processes for half an hour on a busy machine. No speed was judged.

## Finds

| Bug | Rank | What goes wrong | Cause |
| --- | --- | --- | --- |
| `release-pays-another-programs-amounts` | 1 | With `Worker.start`, the bank gets 999 for steps that were confirmed as 100 | dbb8028b takes no fingerprint for one build |
| `refused-retire-leaves-the-job-paused` | 1 | A retirement that meets a move is called a refusal, and the job stays paused. It takes no fault | 17a1d4cb |
| `retire-of-an-arriving-job-skips-its-pause` | 1 | A Retire that races an Admit or a Create erases the state, so steps in doubt stay `unknown`. It needs a call with no epoch | A gap in 17a1d4cb |
| `checkpoints-fill-the-zones-disks` | 2 | Checkpoints fill a zone's disks, and a majority exits | 17a1d4cb dropped the guard of f192af7b |
| `retire-begins-after-its-timeout` | 2 | A paused job's retirement times out, shows no trace, and ends the job when the storage returns | 17a1d4cb |

The pause before a Retire was [taken out again](../bugs/retired-jobs-steps-in-doubt-stay-unknown.md), which ended the three finds about retirements. Of the patch below, only the stricter check of unknown steps was kept.

Each has a script, whose control passed, and a note that gives its runs.

## Five lost sinks

The record had 238 jobs at first, 4,737 Seals, 77 drains and 68,177 payments. Of **2,689 steps in doubt, one stayed `unknown`**. That is the third find.
No step was paid twice, early or from a wrong state, no chain forked, and the audit passed. Five of 114 checks broke:

| Check | Faults | Why |
| --- | --- | --- |
| `pauses_and_upgrades_are_as_asked` | 19 | The check did not know of a retirement's pause. It holds with the patch |
| `jobs_pay_again` | 2 | Two retirements were answered "paused, and not yet retired", and the load did not repeat them |
| `no_acknowledged_instruction_is_lost` | 31 | All were sent to one of those two jobs, which was still paused at the end. Nothing shows that any was lost |
| `a_zone_does_not_call_a_paused_job_running` | 443 | It reads the zone's own API. `zone-lists-a-paused-job-as-running` was mended only in the client, and the `.proto` says that zones do not know. The check is unchanged, so it will go on breaking |
| `never_early_and_on_schedule` | 136 | **Not explained.** At the third recovery, the `next_due_ms` of 136 jobs moved 1,147 ms later, for good. None was early. The other four recoveries moved nothing |

`history2.patch` makes the load see a retirement through, accepts that pause only where a `RetireJob` was sent, and allows no unknown step where it allowed a tenth.
With it, a record of one lost sink had 527 steps in doubt, none unknown, and broke only the check of paused jobs.

A second record played `lose_sink_twice` and a loss in a drain of large states, and all jobs paid again. It then stopped at `cut_sink`, so **it was never checked**.
That step is out of date: `ledger recover` now rightly refuses a sink that z01 still hears. The patch does not mend it.

## What else held

- **Half upgraded.** The sink and two zones were new and not finalized. One zone and every worker ran 0.5.0. With the storage away, 12 jobs made 24 hops each, and the sink was lost. No move stalled or was undone, all paid again, and the audit passed. Of 554 steps in doubt, 205 stayed unknown, all of jobs that had passed through the zone of 0.5.0, as the manual says.
- A retirement that follows the job's arrival keeps all amounts. `release` refuses the replay of a second jar.

**The fixes for a lost zone were only read.** No write-off, loan or last copy was run. Reading found no bug in them.

## Are the changed tests as strict?

Yes, but for the points below. No test was deleted. This comes from reading the diff, and the tests were not run.
`Books.mustKeep` and `StandbyCopies.mayRelease` are stricter, and two known bugs became ordinary tests. `RecoveredSinkTest` keeps its old cases by `sealsTravelAlone` and `storeUnshippedStatesIn`.

- `LiveJobTest.whileTheStorageHangs…` asserted a history's content, and now only that it is empty. Any refusal passes.
- That test, one of `TakeoverTest` and one of `WriteOffStagesTest` use storage that hangs or is full, where it used to fail. Only the last gained a case for failing storage.
- `StandbyCopiesTest.aLateCopyIsSweptAway…` now names a second standby, and lifts the rule before the late copy comes. So it no longer shows that a late copy which a rule bars is swept.
- `LiveBooks` lets a sleeping job step early from 250 `pay-` instructions. That follows the new rule, and touches no older instruction.
- Formats 4 and 6 are replayed by 0.5.0, and no longer by 0.4.1. Half of the seeds that upgrade now start from format 7.
- Scripts create jobs with `no_wait_for_copy` unless they ask, so few use the new default.
- `FullZoneTest` says that a zone "stores checkpoints" or not, but asks only `mayReplace`. It missed the fourth find.

## Leads

- The shift of 1,147 ms above. P6 allows none. It may be the recovered shard's offset, and may be older than these fixes.
- A loan ends after 40 s even if the standby could not fetch. A fetch needs the sink and the sender's link, and links may be cut for 60 s. The journal's "What it does not cover" omits that.
- After a second recovery, a step that the first put in doubt, and whose replay was not shipped, is not named for replay. A job that sleeps keeps it unknown until its next step.
- `SoleBuilds` compares whole `Code` messages. One jar in a finalized zone and in one of 0.5.0 may count as two builds, so `release` would refuse.
- A repeated create of a job that has since moved says "not known to be protected".
- A job that moves about once a second may never have a state stored, so its replays grow.
- `delivery.md` does not list a sink of 0.5.0 among the reasons for an unknown step.
