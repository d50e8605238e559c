# Status

0.6.0 is not released. It only fixes bugs, and has format 8, which may still change. [The known issues](../docs/known-issues.md) list every open bug. [The status of 0.5.0](status-of-0.5.0.md) has the floors of speed, and older leads. All testers and second readers are models.

## Open: money, answers or data

Worst first. Each has a fix left to try.

1. [A retired job's amounts stay unknown](bugs/retired-jobs-steps-in-doubt-stay-unknown.md) if the sink is lost just then. One fix was tried and undone. **About one seed in a hundred fails on it,** so long runs of seeds stop early until it is fixed.
2. [Upgraded federations share payment ids](bugs/upgraded-federations-share-payment-ids.md). No fix was tried.
3. Restores with `offsite=none`, or back to 0.3.1, pay twice. Readers that keep a mark are not begun.
4. [An old holder's backup reads later instructions](bugs/old-holders-backup-reads-later-instructions.md). No fix was tried.
5. What the fixes leave, mostly found by reading, and with no `@KnownBug` test:
   - `ledger release` [cannot see some builds](bugs/release-pays-another-programs-amounts.md), and another build's replay that pays nothing closes a step.
   - A version [misses another version's provider](fingerprints.md), with no error.
   - [Dates as serial numbers, and old keys](bugs/resaved-numbers-and-dates-pay-twice.md), pay twice.
   - A moved job dies if its [40 s loan](lent-states.md) ends before the standby has fetched it.
   - A fetched state of a step in doubt is passed over, and the job is called lost.
   - An instruction can [arrive after its caller has looked](bugs/change-acts-after-its-caller-has-looked.md).
6. Wrong answers: [`lineage where`](bugs/where-misses-half-of-the-sinks-dates.md), [a zone on 0.4.1 that drops options](bugs/earlier-zone-drops-new-options.md), and a zone's own API, which calls a paused job running.
7. A thief of revoked keys could [forge marked history](revoked-keys.md) with the sink's help.

## Open: stalls

Five bugs of delivery, the runaway query, a stopped zone that blocks a removal, a drained zone with jobs sealed to it, and a restarted worker that never finds its zone. Promises 4 and 5 are as in 0.5.0.
One recovery of five [delayed 136 schedules by 1.1 s](testers/0.6.0-fixes-of-lost-sites.md#five-lost-sinks), and nobody knows why.

## What was checked

| Check | Result |
| --- | --- |
| The 94 scripts of 0.5.0's bugs | 87 pass, a few with an [adapted set-up](changed-tests/0.6.0.md#scripts-of-bugs). Seven show open bugs. Many have not been rerun with `--control` since their fix |
| Three testers of 0.5.0: [the core](testers/0.6.0-core.md), [clients](testers/0.6.0-clients.md) and [tools](testers/0.6.0-tools.md) | 21 new bugs |
| Three testers of the fixes: [code and answers](testers/0.6.0-fixes-of-code-and-answers.md), [disks and recoveries](testers/0.6.0-fixes-of-disks-and-recoveries.md) and [lost sites](testers/0.6.0-fixes-of-lost-sites.md) | 17 bugs, of which the fixes had caused about ten. Their leads are not followed up |
| A record of five lost sinks | No step was paid twice or early. 1 of 2,689 steps in doubt had no amounts |
| [The cost in speed](cost-of-the-fixes.md) | Three runs of two drains show none, and cannot rule out a small one |
| [Changed tests](changed-tests/0.6.0.md) | Five were weaker, and four of those are mended |

Three tests missed a time limit once each, in two full runs that shared the machine with other builds and clusters:

- `DrillIT`, with everything killed, stalled for 37 s, and the outside check settled in 40 s. In both, restarts took up to 30 s, as in [K20](bugs/K20.md).
- `RollingUpgradeIT` had a step 2.8 s late while a replica's JVM started. That it was only the load is not confirmed.

## Not checked

- No tester has run the fixes to write-offs, lent states and last copies, or the second round of fixes to the loader.
- Two testers' scripts do not confirm their fix. `restored-zone-reuses-a-standby-notes-version` now gets a refusal (1), where it accepts only 0 or 3. `status-says-a-dead-zone-holds-no-jobs` needs a rolling upgrade from 0.4.1. `new-zone-gets-jobs-before-its-policy` has only a new order in the manual.
- 20,000 seeds, a million jobs, the cost of fetching old records, and the scripts of earlier releases' bugs.
- Some new tests were never seen to fail without their fix, though their scripts were: those of fingerprints, `SoleBuildsTest`, part of `UnshippedFactsTest`, and several of the command's process tests.
- Every command with an old federation file. `RefusalsTest` lists six commands whose first change it does not reach.
- The step `cut_sink` of `lab/promises/history` is out of date, since `ledger recover` now refuses a sink that a zone hears.
