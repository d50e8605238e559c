# Status

0.6.0 is not released. It only fixes bugs, and has format 8, which may still change. [The known issues](../docs/known-issues.md) list every open bug. [The status of 0.5.0](status-of-0.5.0.md) has the floors of speed, and older leads. All testers and second readers are models.

## Open, with a fix left to try

Worst first.

1. Two new seeds fail: [a step stays unknown after two recoveries](bugs/two-recoveries-leave-a-step-unknown.md), and [a retirement outruns finalizing](bugs/retire-outruns-the-sinks-finalizing.md). **They were 2 of only about 200,** so expect more.
2. Paid twice or wrongly: [keys with milliseconds](bugs/resaved-milliseconds-pay-twice.md), [a version that misses another's file](bugs/version-misses-another-versions-provider.md), and [a killed caller's late change](bugs/change-acts-after-its-caller-has-looked.md).
3. **Our own fixes caused these, and 0.5.0 lacks them:** delivery stops for [a limit on payments](bugs/limit-on-payments-starves-delivery.md) or [one payee's `Retry-After`](bugs/one-payees-retry-after-stops-all-delivery.md), [stopped queries leak](bugs/stopped-queries-leak-their-copies.md), and [a moved job replays 100 steps](bugs/moved-job-replays-a-hundred-steps.md).
4. Lost with a zone: [a lent state that reaches no standby in 75 s](lent-states.md), and [a state that nothing can check](bugs/state-in-doubt-is-passed-over.md).
5. Wrong answers: [a restored zone's API calls a drain finished](bugs/drain-of-a-restored-zone-misses-forgotten-jobs.md), and a zone's `running` counts paused jobs.
6. [Two thefts forge an export](bugs/one-key-forges-history.md#exports). Signatures from a majority of the sink are not tried.
7. Promise 4. [A starved zone now seals less](sealing-less.md), and a small `bad-day` stalled for 40 s where it had for 123. It has not run at full size. A narrow link still floods after a long cut.
8. Promise 5. Beside [a million-job drain](small-receivers.md), other moves waited unsealed for up to 10 s with no fault, and 35 s after a power loss.

## Open, after an attempt or an argument

- [An old holder's backup reads later instructions](bugs/old-holders-backup-reads-later-instructions.md). A key for each holder lost acknowledged instructions.
- [Shared payment ids](bugs/upgraded-federations-share-payment-ids.md) cannot change. A new delivery now stops and asks.
- [A restore with no witness](../docs/restored-sink.md#what-a-restore-can-still-repeat) pays twice, as does one to 0.3.1.
- [One replica's key can write its site's log](bugs/one-key-forges-history.md#the-log). That contradicts the promises' first assumption.

## What was checked

| Check | Result |
| --- | --- |
| Testers of the whole: [the core](testers/0.6.0-core-2.md), [clients and tools](testers/0.6.0-clients-2.md), and [five records](testers/0.6.0-record-2.md) | 12 new bugs. No record had a doubled or early payment, or a fork |
| Testers of the fixes to [retires and loans](testers/0.6.0-fixes-of-retires-and-loans.md), [looks](testers/0.6.0-fixes-of-looks-and-old-files.md), [marks and disks](testers/0.6.0-fixes-of-marks-and-small-disks.md), and [delivery and queries](testers/0.6.0-fixes-of-delivery-and-queries.md) | 11 bugs, of which the fixes had caused 7. The last tester's five are open |
| [A million jobs on separate machines](small-receivers.md) | A drain to small disks, through power losses, lost nothing and ended no process. A takeover took 48 s, of 90 |
| [Changed tests](changed-tests/0.6.0.md) | Still weaker: `LentStateTest`'s limit, the record's `drain_ends`, the script of shared ids, and seeds that have no reader without a mark |
| [The cost in speed](cost-of-the-fixes.md) | Measured only for the first half of the fixes |

One full run of the tests had ten times more work than cores. It found [a crash](bugs/starved-leader-exits.md), which is fixed. The outside check also timed out in it, after a slowed leader did not hand over within 60 s. That was not traced.
`DrillIT` and `RollingUpgradeIT` have each missed a time limit once on such a machine, probably as in [K20](bugs/K20.md).

## Not checked

- 20,000 seeds, `bad-day` at full size, a record of five lost sinks since the fix to retirements, the cost of fetching old records, and the scripts of earlier releases' bugs.
- Many scripts have not been rerun with `--control` since their fix. Some new tests were never seen to fail, among them those of the loader's lists and queries, `StarvedZoneTest`, `--lost-end`, and four about standbys.
- No tester has run the rule for starved zones, the fix to narrow links, `ledger release`'s new proof, the audit beside a takeover, or the fixes that answered the testers of fixes.
- No seed looks at a job, so only scripts test rule J8. The upgrade with jars and Node workers ran once, and has no test here.
- Erasure took 298 to 303 s in a zone with one replica out of disk, against five minutes. Each tester's report ends with more leads.
