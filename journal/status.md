# Status of 0.4.1

This release only fixes bugs. This file says what is fixed, what is open, and what has been run. All testers and second readers are models.

## Counts

| Bugs | How many | Outcome |
| --- | --- | --- |
| Known in 0.4.0, with a script | 72 | Each has a fix. At least eight are fixed only in part |
| Found by the first three testers | 17 | 16 are fixed, and one in part |
| Found by the four testers of the fixes | 13 | Seven are fixed, two in part, and four are open. Our own fixes caused eight |

The latest testers still found new bugs, so the work is not done.

## Do first

The README's known issues have the triggers and tests. These lose data or answer wrongly, and have a fix left to try:

1. [A retire can still end the real job](bugs/retire-of-a-false-copy-ends-the-real-job.md) while the false copy's zone is silent. The runbook stops that zone.
2. [A backup that is cut off from its peers spoils the true disks](bugs/cut-peers-let-a-backup-spoil-true-disks.md).
3. [An archive's first file can go under a mount point](bugs/archive-dir-not-mounted.md). A marker would end that, and [the block after a lost file](bugs/lost-archive-blocks-archiving-for-good.md).
4. [A late copy can outwait a move that was run again](bugs/late-copy-outwaits-a-rerun-move.md).
5. Seed 5414038 at bf176079 pays a step 1.2 s early. The sink's clocks and the zones' are both ahead there. Only about 14,000 seeds ran before it, and [not every earlier failure was traced](lost-count.md).
6. By reading, and with no test: a wiped shard beside a new, empty log asks no zone. NTP can slew the monotonic clock, and clones share a boot id.

Then:

- **Restore what the fixes narrowed.** A restored zone's jobs now stop with their worker. A shard whose machines all reboot now depends on its zones' clocks. [The second reading](changed-tests/0.4.1-second-reading.md) lists these.
- **The import refuses 85 of a tester's 5,760 good files,** where 0.4.0 refused 27.
- **Promise 4:** K17, K20, K21, K26 and the needless detour are untouched, and `bad-day` has not run.
- **Open with no test:** lost-archive-blocks-archiving-for-good, the rest of drain-tries-only-a-bad-job and of own-id-flood-holds-back-other-calls, and most open rows below.
- **Fixed with no test of its own:** drain-says-nothing-was-started, dry-run-blocks-all-for-one-bad-job, and the changes for NFS's cache and RocksDB's checkpoints. Some tests of the console, of `custody up` and of PostgreSQL's reader were not run on the old code.
- **Fixed, but the script has no result:** suspended-sound-replica-blocks-failover and clock-set-back-keeps-erased-states.
- Most of the 29 tests that 0.4.0 weakened are still weak. The manual's 23 contradictions have not been gone through.
- No test in CI rolls from 0.3.1, or finalizes data that old releases really wrote after a jump. The outside check does not judge `transfers` or undo files.

## Fixes that no tester has tried

The console, disputed moves, the Node worker, slow tokens, TLS revocations, `replica remove`, the late copy of `Finalize`, the drain's flow control, hung or full storage, finalizing from format 4, a worker's first wait, and the log's base. Nor has any tried the second fixes, which answered testers' finds.

## Leads that nobody has tried

- With a separate off-site log on each machine, a new leader begins its own, and `status` is well. It was seen once, on 0.4.0.
- An idle sink that is restored from before `finalize` may halt for good.
- `OpenCalls` joins by content, so policies X, Y and X that are sent without waiting may end on Y.
- `Mover.pinOf` follows only one Seal. `replica apply` drops the list of replicas that could not sign.
- A drain's window never shrinks, and each new leader sends one more trial to a broken worker.
- `Mender` and `DueTimeCheck` wait for ever at an archive file that cannot be read.
- The advice to rotate with `--accept-risk` omits the caller's `--revoke`.
- A replica that is killed during a QUIC handshake holds up its caller for 10 s.
- After every process was killed on three cores, three jobs took 30.2 to 31.4 s to pay again. That was not repeated.

## Whole runs of the tests

| Commit | Cores | Result |
| --- | --- | --- |
| 5fe4210f | 8, beside other work | 4 tests failed, each on every run. `OperatingMovesTest`'s new case let go of envelopes too soon. `RollbackIT` expected a message that had changed. `PostgresFaultTest`'s stand-in zones told the sink no time |
| 3d6be6ee | 23, beside other work | All 3,029 passed, in 884 s |

Partial runs also failed for a file's formatting, for a planted bug that a shifted seed no longer caught, and for [a clash in `RepeatsTest`](changed-tests/0.4.1-chance-failures.md). Three more failed since two runs shared a checkout. No failure by chance was seen.

These are the tests that used to fail by chance. They ran on two or three busy cores, at several commits.

| Test | Passed | Cause |
| --- | --- | --- |
| `SharedConnectionTest` | 20 of 20 | [A dead peer was not missed](bugs/a-dead-peer-is-not-missed-after-a-reply.md) |
| `DrillIT`'s ill leader | 15 of 15 | [The test was wrong](changed-tests/0.4.1-chance-failures.md) |
| `RollingUpgradeIT` | 9 of 9, four of them with its warm-up | Probably [cold JVMs](changed-tests/0.4.1-chance-failures.md#rollingupgradeit) |
| `TokenIT` | 6 of 6 | [A slow token](bugs/slow-token-is-called-dead.md) |
| The outside check | 11 of 11 | **Not found.** Its one failure, in d0b71365, was a stall of 31.5 s. In the ten of these runs that we read, the longest were 8 to 16 s |

## The scripts

At 18902c50, 70 of the 72 scripts passed. Their sinks got `offsite=none` where they had no such setting, except in default-sink-pays-twice-after-restore.

- elections-put-off-a-write-off showed [a race in its fix](bugs/elections-put-off-a-write-off.md). That is mended, and the script and its control then passed.
- **returned-jobs-find-their-room-taken fails in its set-up.** It needs 1,500 jobs to be sealed towards a cut link, and only 279 were. The likely cause is the later [fix that seals fewer at once](bugs/move-file-stops-jobs-on-a-narrow-link.md). It passed at its own fix. A copy that accepts 200 passes, but may be too weak, so it needs a replacement.

The other controls ran only at each fix's commit. All passed but that of own-id-flood-holds-back-other-calls, which fails on three cores with 0.4.0 too. The scripts of earlier releases have not run. `custody demo` passes.

## What the fixes cost

Each bug's account has its cost in availability. `cold-drain --seed 9101` ran alternately on 32 cores. It took 3.0, 7.2 and 3.0 s at 5cd2c71e, and 6.8, 6.1 and 7.2 s at 4baef1c1.
The host starved all four slow runs, whose cores waited for 288 to 494 s in all, against 8 and 123. So that neither shows a cost nor rules one out. The whole drill's CPU was 369 to 419 s before, and 405 to 415 s after. Repeat it. `peak` and `drain-storm` have not run.

## The unreleased work

Commit d0b71365 has the work on takeovers, recovery, live jobs and speed that CI refused, and edcbe941 puts the tree back to 5cd2c71e. Its own status is in that commit's copy of this file.

- **Brought over, or fixed afresh:** lost-handshake, dial-answered-by-a-stopping-replica, a-dead-peer-is-not-missed-after-a-reply, a-worker-waits-longer-than-its-zone, the slow token, restart-forgets-the-logs-base, up-returns-before-the-sink-resumes, halted-sink-said-to-pay, one-slow-clock-drags-every-schedule, alarm-outlasts-true-disks, write-off-waits-for-every-shard, disputed-move-is-made-on-a-repeat, restored-zone-forks-lineages, restored-zone-denies-its-history, export-waits-for-a-restored-zone, new-keys-hide-behind-a-forgotten-version, missing-offsite-file-goes-unnoticed and the three open seeds.
- **May be in 0.4.0, and not brought over:** forgotten-seal-is-sent-for-ever, refused-create-stays-disputed, sending-starves-reading, erasure-had-no-slack, and half of workers-blamed-for-a-waiting-sink.

## The faults that 0.4.0 recorded

These are the 118 bugs, limits and leads in its journal and manual. A row is open until we have shown something else, even if its account calls it inherent.

| Judgement | Rows |
| --- | --- |
| Fixed (32) | unlisted-job-of-a-lost-zone, import-pays-two-summary-rows, reboot-pays-an-hour-early, suspension-pays-early, creeping-clocks-pay-early, offsite-gap-unnoticed, write-off-lists-a-retired-job, retired-keys-stay-on-disk, frozen-leader-serves-a-restored-majority, new-client-believes-a-halted-old-sink, write-off-checks-only-in-client, write-off-list-grows-after-final, audit-misses-a-restore-during-it, payments-ends-on-a-backups-last-page, stale-worker-report-answers-the-check, made-up-mark-hides-a-real-one, feed-misses-deleted-rows, job-list-shows-one-branch, arrival-oversleeps-a-newer-date, lost-handshake, alarm-outlasts-true-disks, worker-ignores-restored-zone, unfinalized-shard-clocks-back, long-outage-needs-an-operator, dead-shard-stalls-a-drain, write-off-blocked-by-one-shard, state-ahead-of-a-restored-sink, up-returns-before-the-check, job-show-waits-for-a-lost-zone, undo-file-is-refused, write-off-silence-affects-safety, transfers-omits-a-move-that-awaits-the-sink |
| Fixed in part. Its account says what is left (17) | true-disks-count-as-restored, archive-written-under-the-mount-point, retire-of-a-false-copy-ends-the-real-job, restored-zone-misses-its-restore, retired-keys-forge-a-verdict, restored-copy-ships-its-elections, data-only-restore-skips-rows, waiting-false-replica-replaces-true-data, empty-old-backup-is-taken-for-a-new-shard, import-reads-what-no-rule-can-see, follower-keeps-an-entry-that-was-replaced, late-copy-hears-stranded, forgotten-hop-under-old-keys, healed-cuts-block-handover, elections-put-off-a-write-off, status-blames-workers-for-the-sink, departures-go-by-the-zones-word |
| Closed by the default. With `offsite=none` [no fix exists](what-a-log-proves.md), since a restore has the same bytes as a restart (4) | zone-loses-a-mark-with-its-leader, every-site-restored-pays-twice, snapshot-skips-the-gate, third-zone-stalls-a-move |
| Cannot be fixed: a file with no final line break is ordinary (1) | import-takes-a-cut-file |
| Cannot be fixed: 0.2.0 never stored the fact (2) | drain-jobs-lists-other-moves, first-step-after-0-2-0-is-early |
| Cannot be fixed: only the silent zone has the fact (3) | write-off-of-a-zone-that-is-only-cut-off, write-off-needs-every-zone, repeat-loses-its-first-outcome |
| Cannot be fixed: a majority's data is gone (1) | restored-receiver-loses-a-done-move |
| Cannot be fixed while a repeated create is compared for ever (1) | first-state-can-be-guessed |
| Needs `zone recover` (2) | restored-zone-stops-jobs-that-never-left, restored-zone-cannot-be-drained |
| Needs takeovers (1) | lost-zone-strands-its-jobs |
| Needs a recovery of the sink, or trimming of its log (2) | halted-sink-ends-the-federation, offsite-log-grows-for-ever |
| Open, of rank 1 (4) | wrong-vouch-loses-done-moves, torn-or-damaged-last-batch, upgrade-adopts-a-failed-back-database, removed-replica-of-0-2-0-is-a-newcomer |
| Open, of rank 2 (27) | K20, leader-cut-from-workers-keeps-leading, K17, K21, K26-start, udp-policer-holds-a-link, starved-cpu-is-taken-for-a-slow-link, drain-makes-payments-late, cold-start-waits-for-storage, site-waits-for-every-replica, leader-cut-from-clients-keeps-leading, unanswered-create-holds-its-id, zone-that-cannot-sign-stops-jobs, job-ends-four-workers, admin-log-drops-lines, forbidden-state-reaches-the-leader, flood-crowds-out-handshakes, last-carrier-can-still-go, costly-rules-stall-the-leader, drain-fills-cut-off-worker-of-two-kinds, drain-drops-a-stranded-job-that-came-back, half-a-cancel-leaves-names, deposed-leader-holds-an-id, native-steps-fail-as-hung, root-backup-dies-with-its-authority, copy-restarts-its-comparison, leader-cut-from-database-stops-payments |
| Open, of rank 3 (21) | K26-parity, K26-slow-refusals, offsite-lag-restarts-at-election, lost-zone-leaves-creates-unanswered, restored-zones-old-roster-is-unnamed, restored-old-sink-blames-its-database, locale-fails-a-replay, K24, restored-home-reuses-a-number, sealed-job-pays-until-the-fence, audit-passes-a-written-off-fork, wrong-clocks-date-payments, failing-stay-rule-never-evicts, going-back-needs-extra-steps, plain-data-at-rest, workers-of-0-2-0-are-refused, stopped-job-unseen, trial-of-grpc-is-unfair, hung-token-blocks-a-new-one, small-faults-of-leadership, quic-keys-never-renew |
