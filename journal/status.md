# Status of 0.4.0

This file says, for each open piece of work, what has landed, what was measured, what was missed and what comes next.

## Do first

Three seeds show open bugs. Each has a `@KnownBug` test in `OpenSeedsTest`, which any change to the simulator's random choices will upset. So fix them before other work on the protocol, and before any speed work is merged.

1. [unlisted-job-of-a-lost-zone](bugs/unlisted-job-of-a-lost-zone.md): a write-off's list lacks a job. This is a wrong answer.
2. [forgotten-hop-under-old-keys](bugs/forgotten-hop-under-old-keys.md): a job stops in a sound zone. One rule about rosters may close both.
3. [arrival-oversleeps-a-newer-date](bugs/arrival-oversleeps-a-newer-date.md): a payment is up to ten minutes late.

These false or unsafe answers are known too, and have no test:

- After a restored zone's true disks are put back, its peer's alarm stays, so `status` and `audit` fail ([record](promises/restored-zones-and-write-offs.md)).
- By reading, a vouch for two restored replicas beside a frozen leader can skip the cold start's check ([account](bugs/frozen-leader-serves-a-restored-majority.md)).
- Without an off-site log, a restored sink paid steps again in one run, in which the zone was killed just after the first lost payments. That fits the manual's limit on marks, but nobody inspected the mark ([record](promises/last-fixes.md)).
- A file that is missing from the middle of the off-site log goes unnoticed ([record](promises/gate-and-off-site-log.md)).
- A zone that has just been restored signs records by itself, and its true disks may then count as restored too.
- By reading, the write-off command does nothing while any shard is down, so the lost zone's workers pay on at the others.
- This release's client cannot see a halted shard of 0.3.1 through `ListHeads`.
- `custody up` can return before the sink's check has ended, and an immediate `status` then fails.

## No wrong answer after a restore, a write-off or a wrong clock (37)

All seven parts have landed. It stays open for the list above.

| Part | Decision | Rules, before and after | Misses |
| --- | --- | --- | --- |
| Formats and `finalize` | [formats.md](formats.md) | | `SimulationTest`'s seeds all start finalized. Only the joined simulation starts some unfinalized |
| Off-site log | [off-site-log.md](off-site-log.md) | | It shares the archive's directory, and not its files. Nothing trims it |
| Gate, and safeguards in replies | [cold-start-gate.md](cold-start-gate.md) | 20, 7 | Only 45 lines fewer. An election forgets excuses |
| Restored zones | [restored-zones.md](restored-zones.md) | No fewer | A restored zone cannot be drained until `zone recover` exists |
| Write-offs | [deciding-a-write-off.md](deciding-a-write-off.md) | 12, 8 | 515 lines became about 830. Three checks are in the Java client, and not in the bare API |
| Clocks | [calendar.md](calendar.md) | 14, 12 | 420 lines became 632. A step can be an hour early if every machine reboots with its clock ahead |
| Imports, drains' lists, certificates, libraries | `bugs/` | | A total with a numeric id among numeric ids is still read as a job |

| Must show | Result |
| --- | --- |
| The scripts | [All 124 runs](promises/scripts.md) were made at 15d365b2, before the testers' fixes. Seven scripts assume a replaced rule, and pass as changed copies. Two failed on starved cores, and passed on quieter ones. The 15 scripts of wrong answers ran again at 786fd480 |
| Every site restored | `OffsiteLogIT` |
| 20,000 seeds | **Missed.** Seeds 900001 to 920000 at 9aca68e5 found the three bugs above, and no step paid twice. The seeds catch both double payments when they are planted |
| Rolling upgrade | `RollingUpgradeIT`. The latest payment was 415 to 985 ms late. Its clock slows on a starved machine, which loosens the 2 s there |
| Fewer rules | See the table above. Not for restored zones |
| The main job | `demo` passes, and so does `drain-storm` at 9aca68e5: 150,818 jobs in 302 s, with a p99 of 392 ms and every promise kept |

Many of the gate's and the write-off's new tests were never run against the old code. Planted bugs stand in for that.

## Fast tests and the drill (38)

All six parts have landed: [fast-tests.md](fast-tests.md), [measuring-evacuations.md](measuring-evacuations.md), [joined-simulation.md](joined-simulation.md).

- A whole run in a fresh clone passed 2,655 tests in 543 s on 32 cores, where it took 47 minutes. It used 13,622 s of CPU. The run before it took 618 s beside other load, and failed only the model of clocks, which was [wrong](changed-tests/clocks.md). **Five passes in a row have not been run.**
- **It has not run on 2 cores. By its CPU it would take two hours there, which is over CI's limit.** Two thirds of that is clusters, so share more of them.
- `./test quick` took 292 s on 8 busy cores, and has not been timed on 32.
- `DrillIT` no longer notices a move that takes a minute to get round a fault.
- The drill's lateness equals the independent script's, and a cap of 1 Gbit/s delivers 1,000.0 Mbit/s. The proxy needs a core of its own for that.

## Evacuation (39)

Part 1, the workers that stop paying, has landed. Nothing else has begun. [The baseline](measuring-evacuations.md#the-baseline) fills 31 to 38% of the uplink, against a floor of 70%. It misses every other floor too, but for the sick zone's share.

Next: one design for the job table, the store of states and assigning jobs in groups. It should replace the paged list of a worker's jobs, which a new leader still visits in one turn.

## The cost of a move (40)

Not begun. The off-site log raised the sink's CPU for a payment from 13.3 to 15.8 µs, in one run. Full size has not been measured since these changes.

## Takeovers (41)

Not begun. What it must know:

- An Abort is still the sink's head until its Return, but another verdict may replace it (`Advances.replacesAbort`). So such a head is not final.
- A write-off goes from declared to final by itself. A takeover's condition belongs in `WriteOffDesk.tick`.
- `Shipper.afterShipped` acknowledges only what is off-site. Anything new needs `format().has(5)`.

## Losing the sink (42)

Not begun, but for the drill's `spread_ms` and `sink_replicas`. `Rebuild.from` rebuilds a shard's rows from a backup and the log, and `Backups.backUp` needs only a schedule. S3 storage would implement `Storage`.
For `zone recover`: noticing a restore must create nothing that peers or shards keep as proof.

## Live jobs (43)

Not begun. [calendar.md](calendar.md) has the rule for instants, which is modelled and not built.

## The manual and the regulator's questions (44)

Part 3 has landed as `custody lineage visits`. It has not been timed on a large federation. The console's nine faults are mended, but for blaming workers while the sink recovers. The manual's new structure has not begun, and `docs/performance.md` still has older releases' figures.
