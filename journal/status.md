# Status of 0.4.1

This release only fixes bugs. This file says what is fixed, what is open, and what has been run. All testers and second readers are models.

## Counts

| Bugs | How many | Outcome |
| --- | --- | --- |
| Known in 0.4.0, with a script | 72 | Each has a fix. The README's known issues have what is left of them |
| Found by the first seven testers, up to 26b3214b | 30 | 29 have a fix. A restore to 0.3.1 still pays twice. Our own fixes caused eight |
| Found by three testers of 26b3214b | 16 | All have a fix, one of them in the manual's steps |
| Found by three testers of the fixes up to 2b038f05 | 10 | All have a fix. Our own fixes caused four, and made one worse |
| Found by three testers of 2b038f05 | 9 | Seven are fixed, and two are open. None lost data or paid a step twice or early |
| Found by four testers of the later fixes | 15 | Ten are fixed, one in part, and four are open. Our own fixes caused at least ten |
| Found by the tester of the last fixes | 3 | Our own fixes caused them. One is fixed |
| Found by five testers of 048ef4b1 and later | 8 | One is fixed, one relabelled, and six are open. The tester of clients ran no cluster |

Of the middle rows' open bugs, visits-says-never-for-an-overruled-copy and accepted-loss-stops-the-feed are now fixed too. The latest testers still found new bugs, so the work is not done.

## Do first

The README's known issues list the open bugs. These lose data, pay early or answer wrongly, and may have a fix left to try.

1. [`visits` says "never"](bugs/visits-says-never-for-a-disputed-copy.md) for a zone with a disputed copy.
2. [Seed 8453917 pays a step 1,419 ms early](bugs/seed-pays-a-step-early.md). Nobody has examined it.
3. A restored sender calls a move done that then returns (seed 8390039), and a halted sink confirms a revocation that it may lose.
4. [An unfinalized shard can pay early](bugs/unfinalized-shard-pays-early.md) if it is slewed ahead with no leader, as in 0.4.0.
5. [An archive whose storage was never mounted](bugs/archive-dir-not-mounted.md) is still used on one machine.
6. The late copy of a `job retire` that exited with 3 can still act.

**Two tests still fail now and then on busy cores, and their causes are not fixed.**

- At 048ef4b1, `RollingUpgradeIT#from040` passed 20 of 20, and `#from031` 18 of 20. `#from040` then failed in a whole run at 8030cc60.
- The outside check passed 3 of 5. In one run it asked `departures` about an empty period. In the other, `verify --ask-sink` failed an export, and a restarted zone refused a policy.

Then:

- **Rehearsals in drains and rule Z7 are new and large.** Their testers found seven bugs around the first, and five around the second. If rehearsals go on causing bugs, undo them.
- **Rows marked "None yet" in the README lack their `@KnownBug` test.** Fixes for the two bugs of rehearsals were drafted, but did not land.
- **Second readers:** a tester judged the simulator's `ClockFaults` and `Timetable` looser after c9cf8804. Nobody has read the replaced script for forced-rotation-revives-retired-keys, or the change to `Forger`.
- **Promises.** "After a zone is restored" allows more than in 0.4.0. [Its account](promises/0.4.1.md) argues that the old words could never hold. [The fourth reading](changed-tests/0.4.1-fourth-reading.md) lists what promise 1 gave up, and a wide excuse for lateness in old formats.
- **Runs that are owed on the last commit:** five whole runs in a row; `RollingUpgradeIT` 20 times and the outside check 5 times on busy cores; every script, control and earlier script; `demo` and `drain-storm`; three new seeds of `bad-day`, and one on 20 cores; a new tester's record of requests (two at 048ef4b1, with 59,208 requests and 79 faults, broke no promise).
- **The import** refuses 60 of 5,760 good files that its fixer made, where 0.4.0 refuses 11. Each could also be a file with a count or a total.
- **In no model or random seed:** the rule that ends a cold wait beside a dead replica.
- **No test of their own:** cut keys at the sink and in `Restoration`, the epoch of `abort`, `RowCopier`'s check of terms, a drain's rare kinds, and the paying bits of partial envelopes.
- **Not seen to fail without their fix:** `theNewestStepsAreCountedFirst`, `ArchiveIT`'s shard names, `ExportIT.aPartOfARevokedKey…`, `aSoundOneTakesIt…`, the assertions on `signed_again`, `doze.test.js`, the newest cases of `TimeWitnessTest`, `GrownGroupTest` and `WorkerRanksTest`, slewing just after `finalize`, and the Node worker's rehearsal.

## Fixes that no tester has tried

No tester ran the last fixes to policies and keys (bf8efe7d, 19a10fe3 and 8030cc60), to reserved ids, or the new label in `status`.
These were only read: cut keys, the epochs of late calls, the survey's newcomers, the archive's label on separate mounts, the reader's query, masked boot ids, waking after a suspension, handovers for PostgreSQL, the last changes to the import and to `departures`, and the dry runs of `finalize` and write-offs.
Nobody has seen the fixes that answered the last finds about clocks and copies, the warm-up, or the demo's logs.

## Leads that nobody has tried

- An Abort whose keys are revoked before its Return arrives may never be signed again. A restored sink may lower its count of Aborts, so that a zone skips later ones.
- An overruled Admit behind a gap may count as a fork. A revocation that a halted copy of the sink stores may be lost when the true data returns.
- A token's key that is reused under a new replica's name may escape `--revoke`. `keys revoke-old-tls sink` checks no workers.
- Full or read-only storage passes a follower's probe, and so may use up its turn to lead.
- The feed's `ALTER TABLE` may abort `pg_dump -j`, and autovacuum may keep the column out. A hung archive may delay the counting of steps.
- A rehearsal that hangs may freeze a Node worker. `status` once blamed a sound worker after rehearsals of bad jobs.
- A sender may keep a state while its receiver is dead after the Admit. `job show` may exit with 3 for ever for a reserved id. The Node worker may die if a step throws what cannot be printed.
- `Totals.isCountByChance` may import a count of rows that has a small number beside it. `keys list` may omit the keys in force after an interrupted rotation and a refused one.
- A job that moved every 270 ms went unpaid for 26 s.

## Whole runs of the tests

| Commit | Cores | Result |
| --- | --- | --- |
| 5fe4210f | 8, beside other work | 4 tests failed, each on every run. `OperatingMovesTest`'s new case let go of envelopes too soon. `RollbackIT` expected a message that had changed. `PostgresFaultTest`'s stand-in zones told the sink no time |
| 3d6be6ee | 23, beside other work | All 3,029 passed, in 884 s |
| 26b3214b | 32, twice | All 3,034 passed, in 893 and 801 s |
| 5062e6b4 | 32, at a load of 450 to 600 | 6 jobs failed. The lint and `SoundJobsTest` showed real faults, now mended. The outside check stalled for 65 s, partly for [slow handshakes](bugs/slow-handshake-is-called-a-cut.md). `everything-killed` took 34.7 s, which is K20. [`KeysIT` judged speed](changed-tests/0.4.1-chance-failures.md#keysit), and `DistributionIT` showed [a bug](bugs/slow-training-leaves-no-cache.md) |
| fab2d6b5 | 28 | `OmittedReplicaTest` failed, for [a fault in a fix](bugs/rolled-back-pair-outvotes-five.md), now mended. The other 3,385 passed, in 797 s |
| 2b038f05 | 32, twice | All 3,390 passed, in 617 and 639 s |
| 83626219 | 12, at a load of 200 | 4 jobs failed. `NodeWorkerIT` and `ModuleRulesTest` showed faults in a fix, now mended. [`everything-killed`](changed-tests/0.4.1-chance-failures.md#drillits-everything-killed) took 30.7 s, which is [K20](bugs/K20.md#every-process-restarts-on-a-starved-machine). The outside check stalled for 43 s. Its sites needed 93 s to restart, but the stalls began after that, so the cause is unknown |
| f2aa0225 | 16 | All 3,547 passed, in 1,264 s |
| 048ef4b1 | 32, twice | All 3,557 passed, in 637 and 649 s |
| 8030cc60 | 14, beside other work | `RollingUpgradeIT#from040` failed. The other 3,711 passed |

These are the tests that used to fail by chance. They ran on two or three busy cores, at several commits.

| Test | Passed | Cause |
| --- | --- | --- |
| `SharedConnectionTest` | 20 of 20 | [A dead peer was not missed](bugs/a-dead-peer-is-not-missed-after-a-reply.md) |
| `DrillIT`'s ill leader | 35 of 35 | [The test was wrong](changed-tests/0.4.1-chance-failures.md) |
| `RollingUpgradeIT` | 12 of 13 | Probably [cold JVMs](changed-tests/0.4.1-chance-failures.md#rollingupgradeit). In the last, [the test was wrong](changed-tests/0.4.1-chance-failures.md#rollingupgradeits-old-disk) |
| `TokenIT` | 26 of 26 | [A slow token](bugs/slow-token-is-called-dead.md) |
| The outside check | 14 of 14, and then the two failures above | Not proved. Slow handshakes or [crossed dials](bugs/crossed-dials-cancel-each-other.md) could each explain its old stall of 31.5 s |

## Seeds

Of about 300,000 seeds from 8340000, at commits up to bb37e245, twelve failed. Besides the two above, 8525036 and 8573350 leave jobs late. In 8344467, 8378425, 8384091, 8437236, 8488298, 8544452, 8570479 and 8598322, a call gets no answer or a job stops.

The 40,000 seeds from 8300000 passed, at commits from 83626219 to 147084af. The last 22,000 had the stricter rules for restored zones. Of 8,500 other seeds, mostly of old formats, six failed. One was a bug, two needed the operator to finalize, and three got [a new excuse for lateness](changed-tests/0.4.1-clocks.md).

## The scripts

Their sinks got `offsite=none` where they had no such setting, except in default-sink-pays-twice-after-restore.

- **Of 0.4.0's 72, 70 passed at 147084af,** as did the 21 controls that ran. returned-jobs-find-their-room-taken has [a replacement](changed-tests/0.4.1-stalls.md), which passes. one-replica-gives-up-the-database stopped in its set-up, since replica 1 did not lead. A copy with more logging then passed, so the cause is unknown.
- **Of the earlier releases' 106 scripts, 105 passed at 048ef4b1.** Three are replacements: [two for zones](changed-tests/0.4.1-zones.md) and [one for the sink](changed-tests/0.4.1-ledger.md). third-zone-stalls-a-move passes only with `--offsite`.
- **Of the 72 controls, 70 passed at 048ef4b1.** The replaced returned-jobs-find-their-room-taken and write-off-list-grows-after-final stopped in their set-up.

## What the fixes cost

Each bug's account has its cost in availability. `peak` and `cold-drain` ran with seed 9301 on 32 cores, at each commit in turn. The host starved the first run of each. Every promise held.

| | 5cd2c71e | 82979a20 |
| --- | --- | --- |
| `peak`, p99 in ms | 484, 366, 365 | 411, 373, 369 |
| `peak`, p50 in ms | 285, 197, 196 | 229, 201, 199 |
| `cold-drain`, in s | 5.1, 3.1, 2.9 | 2.8, 2.7, 2.9 |
| CPU of both drills, in s | 1,565, 1,577, 1,584 | 1,624, 1,703, 1,665 |

So the fixes cost about 6% more CPU, and no time that these runs can show.

## The unreleased work

Commit d0b71365 has the work on takeovers, recovery, live jobs and speed that CI refused, and edcbe941 puts the tree back to 5cd2c71e. Its own status is in that commit's copy of this file.

- **Brought over, or fixed afresh:** lost-handshake, dial-answered-by-a-stopping-replica, a-dead-peer-is-not-missed-after-a-reply, a-worker-waits-longer-than-its-zone, the slow token, restart-forgets-the-logs-base, up-returns-before-the-sink-resumes, halted-sink-said-to-pay, one-slow-clock-drags-every-schedule, alarm-outlasts-true-disks, write-off-waits-for-every-shard, disputed-move-is-made-on-a-repeat, restored-zone-forks-lineages, restored-zone-denies-its-history, export-waits-for-a-restored-zone, new-keys-hide-behind-a-forgotten-version, missing-offsite-file-goes-unnoticed, forgotten-seal-is-sent-for-ever, refused-create-stays-disputed, workers-blamed-for-a-waiting-sink and the three open seeds.
- **Not brought over:** sending-starves-reading, which was seen only in a benchmark of a faster pace, and erasure-had-no-slack, which by reading 0.4.0 does not have.

## The faults that 0.4.0 recorded

These are the 118 bugs, limits and leads in its journal and manual. A row is open until we have shown something else, even if its account calls it inherent.

| Judgement | Rows |
| --- | --- |
| Fixed (60) | unlisted-job-of-a-lost-zone, import-pays-two-summary-rows, reboot-pays-an-hour-early, suspension-pays-early, creeping-clocks-pay-early, offsite-gap-unnoticed, write-off-lists-a-retired-job, retired-keys-stay-on-disk, frozen-leader-serves-a-restored-majority, new-client-believes-a-halted-old-sink, write-off-checks-only-in-client, write-off-list-grows-after-final, audit-misses-a-restore-during-it, payments-ends-on-a-backups-last-page, stale-worker-report-answers-the-check, made-up-mark-hides-a-real-one, feed-misses-deleted-rows, job-list-shows-one-branch, arrival-oversleeps-a-newer-date, lost-handshake, alarm-outlasts-true-disks, worker-ignores-restored-zone, unfinalized-shard-clocks-back, long-outage-needs-an-operator, dead-shard-stalls-a-drain, write-off-blocked-by-one-shard, state-ahead-of-a-restored-sink, up-returns-before-the-check, job-show-waits-for-a-lost-zone, undo-file-is-refused, write-off-silence-affects-safety, transfers-omits-a-move-that-awaits-the-sink, retire-of-a-false-copy-ends-the-real-job, retired-keys-forge-a-verdict, restored-copy-ships-its-elections, empty-old-backup-is-taken-for-a-new-shard, follower-keeps-an-entry-that-was-replaced, healed-cuts-block-handover, elections-put-off-a-write-off, status-blames-workers-for-the-sink, removed-replica-of-0-2-0-is-a-newcomer, leader-cut-from-workers-keeps-leading, udp-policer-holds-a-link, starved-cpu-is-taken-for-a-slow-link, unanswered-create-holds-its-id, admin-log-drops-lines, drain-fills-cut-off-worker-of-two-kinds, drain-drops-a-stranded-job-that-came-back, half-a-cancel-leaves-names, deposed-leader-holds-an-id, native-steps-fail-as-hung, leader-cut-from-database-stops-payments, offsite-lag-restarts-at-election, lost-zone-leaves-creates-unanswered, restored-zones-old-roster-is-unnamed, restored-old-sink-blames-its-database, audit-passes-a-written-off-fork, quic-keys-never-renew, true-disks-count-as-restored, data-only-restore-skips-rows |
| Fixed in part. Its account says what is left (14) | archive-written-under-the-mount-point, restored-zone-misses-its-restore, waiting-false-replica-replaces-true-data, import-reads-what-no-rule-can-see, forgotten-hop-under-old-keys, K20, K17, K26-parity, job-ends-four-workers, costly-rules-stall-the-leader, flood-crowds-out-handshakes, copy-restarts-its-comparison, small-faults-of-leadership, trial-of-grpc-is-unfair |
| Closed by the default. With `offsite=none` [no fix exists](what-a-log-proves.md), since a restore has the same bytes as a restart (4) | zone-loses-a-mark-with-its-leader, every-site-restored-pays-twice, snapshot-skips-the-gate, third-zone-stalls-a-move |
| Cannot be fixed: a file with no final line break is ordinary (1) | import-takes-a-cut-file |
| Cannot be fixed: 0.2.0 never stored the fact (3) | drain-jobs-lists-other-moves, first-step-after-0-2-0-is-early, workers-of-0-2-0-are-refused |
| Cannot be fixed: only the silent zone has the fact (3) | write-off-of-a-zone-that-is-only-cut-off, write-off-needs-every-zone, repeat-loses-its-first-outcome |
| Cannot be fixed: a majority's data is gone (1) | restored-receiver-loses-a-done-move |
| Cannot be fixed while a repeated create is compared for ever (1) | first-state-can-be-guessed |
| Cannot be fixed, as its account in bugs/ argues (10) | wrong-vouch-loses-done-moves, torn-or-damaged-last-batch, upgrade-adopts-a-failed-back-database, cold-start-waits-for-storage, site-waits-for-every-replica, wrong-clocks-date-payments, late-copy-hears-stranded, departures-go-by-the-zones-word, sealed-job-pays-until-the-fence, going-back-needs-extra-steps |
| Cannot be fixed, by reading: keys or rules can change after any check (2) | zone-that-cannot-sign-stops-jobs, forbidden-state-reaches-the-leader |
| No bug: the manual promises it, or the step breaks its contract (2) | failing-stay-rule-never-evicts, locale-fails-a-replay |
| Needs `zone recover` (2) | restored-zone-stops-jobs-that-never-left, restored-zone-cannot-be-drained |
| Needs takeovers (1) | lost-zone-strands-its-jobs |
| Needs a recovery of the sink, or trimming of its log (2) | halted-sink-ends-the-federation, offsite-log-grows-for-ever |
| Cannot be fixed: only the lost home had the number (1) | restored-home-reuses-a-number |
| Needs followers that pass calls on (1) | leader-cut-from-clients-keeps-leading |
| Needs steps, or PKCS#11, in a process of their own (2) | last-carrier-can-still-go, hung-token-blocks-a-new-one |
| Needs a way to change a site without calling it (1) | root-backup-dies-with-its-authority |
| Needs encryption at rest (1) | plain-data-at-rest |
| Needs speed work (3) | K21, drain-makes-payments-late, K26-slow-refusals |
| Open, of rank 2 (1) | K26-start |
| Open, of rank 3 (2) | K24, stopped-job-unseen |
