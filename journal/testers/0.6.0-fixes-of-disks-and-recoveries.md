# Testing the fixes of disks and recoveries

A tester (a model) had half an hour with commit 17a61b2a, on real processes. Each find has a script and an account of its own.

## Finds

| Bug | Rank | What goes wrong | From a fix? |
| --- | --- | --- | --- |
| `job-made-under-fast-clocks-pays-early` | 1 | A live job whose step saw the sink's fast date pays nine fixed instalments up to 45 minutes early | dd23f3c4 misses it |
| `recover-halts-a-sink-beside-earlier-zones` | 2 | Beside zones of 0.5.0, a cut-off operator's `status` offers `ledger recover`, which halts a healthy idle sink | d3a1f148 caused the advice |
| `consumed-instructions-stop-every-payment` | 2 | Consuming accepted instructions stores them again. Other zones' payments stall, or a replica exits | f192af7b misses it |

The manual has one small error. "When disks fill" says that new moves wait at a sink with under 384 MiB. A move was done there in under a second.

## What held, in one run each

- **Old records.** Data went from 0.2.0 to this build, and from 0.4.1 through 0.5.0 (with new signing keys) to this build. `audit` and `check-backup` passed. The sink was then destroyed and recovered, and a zone destroyed and taken over. Every lineage exported and verified, and `audit` passed.
- **A full zone.** It refused creates at 768 MiB free. Its drain of 971 states of 1 MiB took 1 MiB more. Requested moves took 79 MiB; 714 were done, and the rest gave up in the queue on a busy machine.
- **Grown states.** A zone with 1.1 GiB of disk drained 1,200 states that had grown to 1 MiB.
- **A sink with 250 MiB free.** Payments waited, no epoch changed, and a move, a pause and a retirement ended. Jobs paid again once it had disk.
- **Senders.** A restored zone refused a sender and dropped its grants. Its original disks were sound afterwards, and had their grants.
- **`ledger recover`** refused a cut-off operator beside zones of this release.

## The second reader's verdicts

**The two adapted scripts are as strict as before.**

- `check-backup-passes-a-log-that-recover-refuses` upgrades with a stop, but still checks an upgraded sink that is not finalized, and its verdict is unchanged. It accepts any failure of the check, as it did before. It should look for "finalize" in the message.
- `optools.py` waits for the `status` of the release that it started. That is set-up only, and the same for this release.

**The changed tests, by reading:**

| Test | Verdict |
| --- | --- |
| `OutagesTest` | **Weaker.** The case of a zone that reports only `sink_reachable` was replaced. Every zone of 0.5.0 is such a zone, and that is the second find. Keep both cases |
| `Timetable` | Stricter: it now checks live jobs against the true time. An `Await` is judged by its named instant, which is sound. Every forward jump of any site's wall clock adds to the excuse for the rest of the run, which is wider than the rule of half of the zones |
| `Books`, `Settling` | Stricter. Old records must be at the sink unless their writer is lost, and the fetch must end. They excuse a lost writer even if it had finished offering |
| `RecoveredZoneTest` | As strict. Finalizing only to format 7 keeps the sink without the Create, which those tests need. They no longer run that recovery at format 8 |
| `HealthTest` | As strict. Its releases and formats moved on by one |
| `ReleasedLogTest` | Stricter. The same rows are compared, and a new test requires the whole check to fail |
| `FullZoneTest`, `S3StorageTest`, `TakeoverTest`, `FailingSeedsTest` | As strict or stricter. Two known bugs now have to pass |

## Not run

S3's 404s, revoked authorities, the second dates of recoveries and standby notes, and a full standby were only read. Nothing was found in them that way.

## Leads, by reading

- A full zone logs states without asking for room: after a drain's Abort (`Moves.takeUnstoredStates`), and in the Seal of a state that has more than doubled (`Run.addTo`). Try a paced drain of grown states, and a receiver that keeps refusing.
- `ForwardJumps` counts a stopped or absent zone's last clock. If all clocks are put forward while half of the zones are down, live jobs' instants may be late until those return.
- `check-backup` omits the check of the root key that `ledger recover` makes.
- `OwedRecords` passes over a bundle whose roster it cannot check, and still counts that zone as finished.
- `ledger recover` rewrites `site.json` before it checks the log, so a failed run may have changed that file.
- A drain's dry run said 45 MB for 1.3 GB of grown states.
