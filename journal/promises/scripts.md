# The testers' scripts, before 0.4.0

Each bug that a tester of 0.3.0 or 0.3.1 reported came with a script, which shows it on real processes. The scripts are not part of the project. Testers (models) ran all of them twice.

## The last run

All 124 runs were made. The first 36 and 7 of the rest were at 18f13767, and 81 were at 88c25d7e. Later code was not run, except for the one fix below.
Each had its own network namespace, and the JVM options of the first run. Three to eight shared eight cores, mostly beside CI.

| Scripts | Runs | Passed at once | Passed when repeated | Assume a replaced rule | Found a bug | Unexplained |
| --- | --- | --- | --- | --- | --- | --- |
| The bugs of 0.3.1 | 18 | 12 | 2 | 4 | 0 | 0 |
| Those with `--control` | 18 | 14 | 1 | 3 | 0 | 0 |
| The bugs of 0.3.0 | 88 | 79 | 1 | 5 | 1 | **2** |

No script failed on wording alone.

**Two scripts have not passed.** Each ran once, at 88c25d7e, and neither is diagnosed. Run them again on a quiet machine.

| Script | Result |
| --- | --- |
| `payments-never-recover-from-a-cut` | After the heal, 521 payments were made each second while 400 fell due. The latest step was still 101 s overdue after 90 s |
| `status-counts-replica-that-is-far-behind` | It gave no verdict within the limit of 900 s |

**One found a bug.** `slow-copy-turns-one-crash-into-outage` failed twice, since [a slow copy began again](../bugs/slow-copy-begins-again.md). It passed once with the fix.

These passed when they were repeated. Load is the likely cause, but that is not proved.

| Script | Earlier failures |
| --- | --- |
| `java-lists-restored-ledger-as-whole` | Its Java program ran out of time, once |
| `drain-jobs-picks-another-zone` | It ran out of time, twice |
| `third-zone-stalls-a-move --control`, and the copy | The set-up lost its race, once and twice |
| `listing-a-job-stalls-sink` | The sink paid nothing for 1.6 s, where the limit is 1 s. The repeat had 0.2 s |
| The copy of `audit-passes-zone-that-lost-records` | The set-up lost its race, once |

The [seven scripts below](#scripts-that-assume-a-replaced-rule) still assume a replaced rule, and their copies pass. One copy needed a second change, and three more scripts now need one. These pass too.

| Script | What it assumes | The copy | The project's test |
| --- | --- | --- | --- |
| `restored-sink-spoils-the-true-data` | A restarted zone gives a job a new worker while the sink is down | Waits 20 s for that, and then goes on | `RestoredSinkTest.aRestoredSinkThatOneZoneReachesFirstDoesNotSpoilTheTrueData` |
| `alarm-outlives-write-off` | An audit is incomplete after a write-off. It now uses the sink's copies | The audit must pass, and name the write-off and both stranded jobs | `RunbookIT.aJobIsDisputed` |
| `bad-sector-is-never-repaired` | Large states are in RocksDB's tables | Damages a value file | `BadSectorTest` |
| `lineage-of-disputed-job-names-no-holder` | A restored zone forks a job by giving it a new worker | Waits until the zone says that it was restored. **This is weaker,** since no dispute arises | `RunbookIT.aJobIsDisputed` checks `lineage show` in a real dispute |

## The first run

This was at 15d365b2.

| Scripts | Runs | Passed at once | Assume a replaced rule | Failed only under load |
| --- | --- | --- | --- | --- |
| The bugs of 0.3.0 | 88 | 84 | 3 | 1 |
| The bugs of 0.3.1 | 18 | 14 | 3 | 1 |
| Those with `--control`, which leaves out the trigger | 18 | 15 | 3 | 0 |

None of them showed a regression, though the cause of one failure under load is not proved.

**How they ran.** Each had its own network namespace. About ten shared nine cores, though each is meant to have four. To save CPU, most were given `-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2`, unless they set their own options. So these runs say nothing about speed.

### Scripts that assume a replaced rule

A copy of each was changed as little as possible. Every copy passes. For a bug of 0.3.1, it was run in each mode in which the script fails.

| Script | What it assumes | The copy | The project's test |
| --- | --- | --- | --- |
| `audit-passes-zone-that-lost-records` | A restored zone takes creates. It now refuses them | Accepts that refusal. The audit must still exit with 1, and it found 20 faults | `AuditIT.peersCopiesDoNotHideThatItsWriterHasLostARecord` |
| `alarm-outlives-write-off` | A restored zone can be drained. It now moves no job | Lets that drain fail | `RunbookIT.aJobIsDisputed` |
| `upgrade-strands-job-that-once-refunded` | A sink answers `ListHeads` just after a cold start. It now says `RESOURCE_EXHAUSTED` until its zones have answered | Repeats that call, as the upgrade steps tell programs to | `ReplayTest.anEffectThatTheLedgerHasIsReplayedThoughItWouldBeRefusedToday` |
| `restored-old-backup-repays-with-a-replica-down` | A restarted sink pays while a zone is cut off, lists its ledger, and takes a Seal | Excuses that zone, reads with `allow_incomplete`, and requires that no record was taken | `RestoredSinkTest.aBackupWithNoNoteOfItsProcessesWaitsThoughAReplicaIsDown` |
| `third-zone-stalls-a-move` | A sink with no off-site log pays while a zone is down. It now waits for that zone | Gives the sink an off-site log | `RestoredSinkTest.withAnOffsiteLogAThirdZoneThatIsDownStallsNoMove` |
| `held-payrolls-stop-a-zones-own-jobs` | A restarted sink holds back only one zone's jobs. It now holds back all | Holds the payrolls by cutting both zones' replicas off from the sink | `SinkWritesTest.arrivalsThatTheSinkHoldsBackStopNoOtherJob` |
| `write-off-at-halted-sink-says-run-again --control` | A write-off ends a restarted sink's wait. Only an excuse does now | Runs `federation excuse` first. The list then had the true last step | `WriteOffIT.aSinkThatWaitsForTheLostZoneTakesNoWriteOffUntilThatIsExcused` |

No change of wording or exit code would let these pass. Each needs a restored zone or a waiting sink to act, which is what this release forbids.
The promise behind `third-zone-stalls-a-move` now holds only with an off-site log.

### Runs that failed under load

Each was repeated once, when the nine cores ran about six scripts. None ran quite alone.

| Script | Under load | Repeated |
| --- | --- | --- |
| `leader-cut-from-workers-keeps-leading` | The sink's leader did not hand over in a cut of 35 s, so no job paid | It passes with the default JVM options, and so did 0.3.1 straight afterwards |
| `drain-jobs-picks-another-zone` | It ran out of time | It passes |
| `third-zone-stalls-a-move`, and its copy | The set-up lost a race: an Admit reached the sink before z03 was killed | The copy passes. The script reaches the wait that the table above explains |
| The copy of `audit-passes-zone-that-lost-records` | The set-up lost a race, and said "run it again" | It passes |

The first row is the only one where the product was judged and failed. A starved leader is given longer to hear its workers, on purpose, and that code has not changed since 0.3.1.
That is the likely cause, but it is not proved: the run kept no logs, and 0.3.1 was not tried under the same load.

### The bugs of 0.3.1

The first two columns are the first runs of the unchanged scripts. Twenty commits landed meanwhile, so the scripts for wrong answers were run again at 786fd480.

| Script | At 15d365b2 | With `--control` | At 786fd480 |
| --- | --- | --- | --- |
| `failed-write-off-lifts-the-hold` | passes | passes | passes |
| `restored-old-backup-repays-with-a-replica-down` | **set-up fails** | **set-up fails** | its copy passes |
| `import-pays-totals-in-other-languages` | passes | passes | passes |
| `second-verdict` | passes | passes | passes |
| `restored-sink-spoils-the-true-data` | passes | passes | passes |
| `restored-zone-looks-well` | passes | passes | passes |
| `halted-sink-tells-reader-nothing-new` | passes | passes | passes |
| `java-lists-restored-ledger-as-whole` | passes | passes | passes |
| `write-off-at-halted-sink-says-run-again` | passes | **fails** | passes |
| `drain-jobs-picks-another-zone` | **set-up fails** | passes | passes |
| `mended-clocks-strand-running-jobs` | passes | passes | passes |
| `future-payment-blocks-archive` | passes | passes | passes |
| `third-zone-stalls-a-move` | **set-up fails** | passes | its copy passes |
| `next-format-stops-sink-followers` | passes | passes | passes |
| `replicas-load-a-certificate-not-yet-valid` | passes | passes | passes |
| `big-worker-lists-its-jobs-for-ever` | passes | passes | not run |
| `held-payrolls-stop-a-zones-own-jobs` | **set-up fails** | **set-up fails** | not run |
| `broken-worker-takes-paying-jobs` | passes | passes | not run |

`second-verdict --twice` also passes at 786fd480.

### The bugs of 0.3.0

The four that did not pass at once are above. These 84 did, at 15d365b2:

`answered-call-takes-effect-again`, `archive-ignores-its-limit-after-a-failed-run`, `arrivals-take-dead-workers-room`, `audit-dies-of-long-lineages`, `bad-sector-is-never-repaired`, `big-page-never-arrives`, `big-start-never-reaches-worker`, `big-state-never-crosses-without-udp`, `busy-steps-fail-as-hung`, `clock-dispute-oversleeps-jobs`, `closed-zone-ignores-new-worker`, `copy-fills-disk-with-erased-rows`, `cut-delays-next-payment`, `dead-workers-jobs-exhaust-leader`, `done-move-reads-as-sealed`, `down-stops-nothing-through-a-symlink`, `drain-jobs-lists-other-moves`, `dry-run-misstates-spread`, `eviction-cannot-be-paused`, `federation-adds-side-by-side-lose-sites`, `feed-never-catches-up`, `feed-skips-payments-in-a-restore`, `feed-stops-unnoticed-under-new-replica`, `go-verifier-refuses-federation-file`, `grown-jobs-drained-past-room`, `halted-sink-names-wrong-holder`, `highest-version-escapes-write-off`, `import-pays-rules-and-footers`, `import-takes-rounded-ids`, `import-trims-a-state`, `java-move-waits-for-a-drained-zone`, `java-repeat-moves-a-refused-job`, `java-repeat-moves-twice-after-write-off`, `job-library-silently-replaced`, `job-list-hides-a-new-zones-jobs`, `late-killer-never-found`, `lineage-of-disputed-job-names-no-holder`, `listing-a-job-stalls-sink`, `local-digits-overwrite-signing-key`, `local-digits-stop-every-restart`, `lost-reply-is-called-a-refusal`, `mended-clocks-pay-early`, `moves-to-closed-zone-block-all`, `mute-leader-keeps-leading`, `new-leader-drains-to-unfit-zone`, `new-leader-offers-false-room`, `new-worker-stalls-grown-jobs`, `node-worker-dies-in-an-election`, `node-worker-fails-on-current-node`, `node-worker-misses-new-authority`, `payments-never-recover-from-a-cut`, `payrolls-exhaust-worker`, `pgpass-ignored-with-two-hosts`, `refused-create-makes-the-job`, `removed-damaged-replica-keeps-states`, `removed-newcomer-stays-a-member`, `repeated-create-logs-forbidden-state`, `replay-from-archive-stalls-upgraded-jobs`, `replica-number-reused-after-root-restore`, `retire-misses-a-returning-job`, `round-states-overfill-worker`, `schedule-starts-at-first-payment`, `shrunk-states-overfill-worker`, `silent-sink-makes-a-job-unknown`, `slow-copy-turns-one-crash-into-outage`, `slow-link-fails-audit`, `slow-link-replica-never-catches-up`, `smaller-mtu-stalls-for-ever`, `stalled-log-reader-hangs-leader`, `status-counts-replica-that-is-far-behind`, `status-well-while-jobs-fall-behind`, `stranded-job-hangs-move-file`, `unsigned-site-file-writes-off-running-zone`, `up-fails-after-a-replica-is-replaced`, `upgrade-reads-big-payments-many-times`, `upgrade-waits-for-dead-leaders-lock`, `verify-blames-export-for-unknown-zone`, `vouch-cannot-revive-site`, `worker-restart-frees-waiting-moves`, `write-off-cannot-be-run-again`, `write-off-list-lacks-admitted-jobs`, `write-off-lists-a-job-twice`, `write-off-lists-finished-jobs`, `write-off-of-running-zone`.

### Two features, tried by hand

- **The import's guards.** A list of four jobs was saved in 64 other ways, and checked with `--dry-run`. 48 gave the same count of jobs, and one with no rows gave 0. The other 15 were refused, each with its cause. The values that were read were not compared.
  Files written by hand showed that [two summary rows hid each other](../bugs/import-pays-two-summary-rows.md). That page also lists the totals that are still unseen.
- **`lineage visits`,** from the manual alone. Moved and retired jobs, periods, CSV, JSON and another zone's auditor certificate all gave true answers. Unknown zones and ids, and bad periods, were refused.
  [A misspelt label gave "never"](../bugs/visits-says-never-for-a-misspelt-label.md). A day in the future lists the jobs that are there now, which was left as it is. `REFUSED`, `OFFERED` and a zone that is down were not tried.
