# Tests that failed by chance

| Test | Old claim | New claim |
| --- | --- | --- |
| `DrillIT.movesDoNotWaitForAnIllLeaderToRecover` | The slow leader loses the lead, and its log says that it handed over | The slow leader loses the lead. On a busy machine its followers elect another first, which failed CI, and which one core shows at the first try. `IllLeaderTest` checks the handover itself, in simulated time |

A second reader (a model) checked the row on `DrillIT` against the diff, and found it true. The scenario is unchanged, and still waits for another leader.

## Process tests that assumed a scheduling

The first three rows are failures that we saw on starved cores. We found the rest by reading. Each wait fails after two or three minutes.

| Test | Old claim | New claim |
| --- | --- | --- |
| The outside check, `LOSSY_LINK_CARRIES_ON` | Each of 16 moves is done at its first try | Each is done, and only a returned move is tried again, twice at most. The check sets `reclaim_after_ms` to 4 s, so the old claim timed 1 MiB over a lossy link. The link must still end on QUIC |
| The outside check, when it grows a site amid faults | `replica add` exits with 0 | It exits with 0 once the site answers. Only the code 3 is tried again. The faults may have killed the whole site |
| The outside check, `GOOD_CALL_IS_SERVED` | `ArchivePayments` is never refused | It is refused only for a replica that does not answer, and only during a fault of that shard's replicas. The manual says that every replica must check the file. One was down for 52 s |
| `DrainIT.aZoneIsEmptiedStoppedAndRefilledWithItsOwnCredentials` | A zone that is killed the instant after its drain is called stopped | Both peers hear that it is emptied, and then it is killed and called stopped. A zone logs that a tick after its last job has gone |
| `DownIT.upWaitsForTheSinksCheckAfterAColdStart` | `status sink` exits with 0 at once | At once, the sink answers and has ended its check. `status sink` then comes to exit with 0 |
| `DrainIT`, `KeysIT`, `ShardsIT`, `UpgradeIT`, and the two `status` lines that `ManualIT` runs | One call of `status` exits with 0, and says certain words | It comes to do both. It rightly exits with 1 during an election, or while a follower is a second behind |
| `JobsIT`, `OffsiteLogIT`, `RollingUpgradeIT`, `ShardsIT`, `StandbyCopiesIT`, `WorkerProcessIT` | One call of `status` or `job show` says certain words, just after a change | It comes to say the same words |
| `ConsoleIT` | A zone's latency is shown as soon as its drain is | It comes to be shown |
| `ConsoleIT`, `ConsoleAlarmsIT` | The page's one check of a lineage says "Verified" | The same, but the test presses "Check again" after "Incomplete". That console gives a site only 5 s |

The outside check now also runs its servers and commands under `nice -n5`, much as drills do. No limit or fault has changed. Its one process carries every link, and on two cores that process lagged so much that copying a backup of 16 files took over 10 s.

A second reader (a model) checked these nine rows against the diff, by reading. Each is true, and no changed assertion of 8815ad86 is missing.
One thing is now tested less: a `status` that is wrong for under two minutes passes. The lossy link's old claim [is back](0.5.0-second-reading.md).
