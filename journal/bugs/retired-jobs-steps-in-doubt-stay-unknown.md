# retired-jobs-steps-in-doubt-stay-unknown

**Open.** Found by a review of the bugs of 0.5.0 (a model). Rank 1.

**How it shows.** An operator retires a job whose last steps are not in the off-site log, and the sink is then lost. Those steps are listed in doubt as `unknown`. To avoid it, run `job pause` first, and retire the job once that has succeeded.

**Cause.** The zone erases the job's state as it logs the Retire, so nothing can replay the steps.

**What was tried.** The zone wrote a pause, waited until that was shipped and any steps in doubt were replayed, and then wrote the Retire. That kept every amount in the simulator. But only the leader's memory knew of the retirement, and a tester (a model) and the outside check found three faults:

- A move between the two records left the job paused for good, and the caller heard a refusal. An election would leave it paused too.
- A retirement that had timed out still happened when the storage returned.
- A call with no epoch that raced the job's arrival skipped the pause.

A job that stops with no fault is worse than the bug, so the pause was taken out.

**What is left to try.** Log the wish to retire with the pause. Seal no such job, and have every leader finish the retirement from the log.

**Test.** `UnshippedStepsTest.anOperatorsRetireKeepsTheAmountsOfStepsThatAreNotShipped`, marked as a known bug. About one seed in a hundred shows it too. The six among the fixed seeds are a known bug in `FailingSeedsTest`. An excuse for such jobs in the checker was tried first, and removed, since it would hide the bug from every long run.
