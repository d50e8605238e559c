# Status of 0.4.0

This file says, for each open piece of work, what has landed, what was measured, what was missed and what comes next.
[The manual](../docs/performance.md) has the figures and their methods, and [release-figures.md](release-figures.md) the raw results. All testers and second readers are models.

**No issue is resolved.** Each section says what its issue still lacks.

## Do first

No known bug pays a step twice. These are open, worst first:

1. **Two wrong answers.** [An undo can miss jobs that were reassigned](bugs/undo-misses-a-reassigned-job.md): 4 of 380 in one run, with no test. And [a drain omits a job that was taken over](bugs/drain-omits-a-job-that-was-taken-over.md). It has no test. From reading, the job comes back as a new arrival, so `Drain.takes` passes over it in the drain's last look.
2. **Losses where two disasters meet.** After a recovery from an older copy of the off-site log, [a forgotten Reassign stops its job for good](bugs/forgotten-record-is-lost-with-the-sink.md). A sink's recovery can also skip records of a zone that was recovered twice. Neither has a test.
3. **A possible regression:** the script `payments-never-recover-from-a-cut` [failed](promises/scripts.md) at 88c25d7e. Its link of 2 Mbit/s was full, and the latest step went from 51 to 101 s overdue. That does not look like a lack of CPU. `status-counts-replica-that-is-far-behind` gave no verdict.
4. **Another:** `bad-day` stalled for 21.5 and 23.7 s, where an earlier build's one run had 10.5.
5. **Clusters failed to start in two runs of CI beside other work,** in four tests. Other clusters were pinned to some of the same cores, which is the likely cause. The tests kept no logs, so a hang is not ruled out. Make them keep their logs.
6. [The release check](promises/release-0.4.0.md) broke three checks on the final code. Nobody else has read its author's judgement of them, or the changes to its checks.
7. [A refused Create stays disputed](bugs/refused-create-stays-disputed.md).
8. A halted sink listed 9,672 rows with `--allow-incomplete`, while `status` counted 9,693. Nobody has looked for the cause.
9. A replica that is killed during a handshake blocks its caller for 8 to 10 s.

The fix of [the slow copy](bugs/slow-copy-begins-again.md) has no test in the project. Some unit tests [wait longer than they did](changed-tests/unit-flakes.md), and one is skipped on a single core.

**Speed work was merged three times while a known loss or wrong answer was open:** up to b5865424, a7b86de3 and 40cea425. Those bugs are fixed. Some speed work also predates the last case of [import-converts-a-state-twice](bugs/import-converts-a-state-twice.md). Two tunings of the store, 86e80c50 and f9dbd631, landed while a forgotten Reassign was known to stop a job. The fix of a stall, ac5e47ea, landed while another loss was open.

## No wrong answer after a restore, a write-off or a wrong clock (37)

All seven parts have landed. It lacks the two scripts above, and a run of `drain-storm` on the present code.

| Part | Decision | Rules, before and after | Misses |
| --- | --- | --- | --- |
| Formats and `finalize` | [formats.md](formats.md) | | `SimulationTest`'s seeds all start finalized. Only the joined simulation starts some unfinalized |
| Off-site log | [off-site-log.md](off-site-log.md) | | It shares the archive's storage, and not its files |
| Gate, and safeguards in replies | [cold-start-gate.md](cold-start-gate.md) | 20, 7 | Only 45 lines fewer. An election forgets excuses |
| Restored zones | [restored-zones.md](restored-zones.md) | No fewer | |
| Write-offs | [deciding-a-write-off.md](deciding-a-write-off.md) | 12, 8 | 515 lines became about 830. Three checks are in the Java client, and not in the bare API |
| Clocks | [calendar.md](calendar.md) | 14, 12 | 420 lines became 632. A step can be an hour early if every machine reboots with its clock ahead |
| Imports, drains' lists, certificates, libraries | `bugs/` | | A total with a numeric id among numeric ids is still read as a job |

| Must show | Result |
| --- | --- |
| The scripts | Of [124 runs](promises/scripts.md), 105 passed at once, 4 when repeated, 12 as changed copies, and 1 after a fix. **Two have not passed** |
| Every site restored | `OffsiteLogIT` |
| 20,000 seeds | Seeds 1 to 20,000 pass at 39bdcc34. But fresh ranges have [kept finding bugs](promises/seeds.md) |
| Rolling upgrade | `RollingUpgradeIT`. Its clock slows on a starved machine, which loosens the 2 s there |
| Fewer rules | See the table above. Not for restored zones |
| The main job | `demo` passes. `drain-storm` passed at 9aca68e5: 150,818 jobs in 302 s, with a p99 of 392 ms |

Many of the gate's and the write-off's new tests were never run against the old code. Planted bugs stand in for that.

## Fast tests and the drill (38)

All six parts have landed: [fast-tests.md](fast-tests.md), [measuring-evacuations.md](measuring-evacuations.md), [joined-simulation.md](joined-simulation.md). **It lacks five passes in a row.**

| Commit | Beside | Result |
| --- | --- | --- |
| f26b1029 | Nothing | One test failed, on a real stall in the transport that b3720304 fixes |
| 51b54d77 | Drills and scripts | `S3IT` failed, and one cluster did not start |
| 88c25d7e | Scripts | 3,129 tests passed in 720 s |
| 39bdcc34 | Seeds, scripts and the release check | Three clusters did not start |

`S3IT` now waits until its server can store an object. That is a guess at the cause, which the test did not print.
Every process test and the outside check [have passed on two cores](two-cores.md), one job at a time. `./test` has not run whole there, and 121 unit classes were left out. `./test quick` has not been timed on 32 cores.

## Evacuation (39)

Parts 1 to 5 and 7 have landed, and part 6 partly: [filling-the-link.md](filling-the-link.md), [pacing.md](pacing.md), [state-store.md](state-store.md), [groups-of-jobs.md](groups-of-jobs.md), [fair-sink.md](fair-sink.md), [undoing-a-drain.md](undoing-a-drain.md). K26 is open.

- A fifth drains in 41 to 46 s. 0.3.1 took about 100 s beside it, and 71 s on other machines.
- **Three of its four floors are missed:** the share is 60 to 68% (70), stops are up to 714 ms over (300), and other moves 354 to 482 (150). The latest payment meets its floor.
- [A million jobs](a-million-jobs.md) drained in 174 and 191 s, with half the bytes and half the uplink. Sick, they filled 77% of the uplink, with payments up to 46.5 s late. After a fix, a partial repeat had 1.04 s.
- A dead worker's 500,000 jobs pay again in 14 to 19 s (12). Forty zones held 400,000 moves a minute in one run of two.
- An erasure now takes at most 240 s plus its work.
- Next: [the disk's syncs](slow-disk.md), and the UDP thread, which is 90% busy.

## The cost of a move (40)

Parts 1 to 3 have [partly landed](move-cost.md). Part 4 [stopped at an index in arrays](columns.md). Part 5 was built, did worse, and is a patch. K20, K21 and "Forgotten cut" are open.

| | Now | Floor |
| --- | --- | --- |
| CPU for a move, ms | **35 to 40** | 25 |
| p99, ms | **434, 1,551, 538** | 400 |
| Memory, GiB | 67 to 73 | 80 |
| Stall in `bad-day`, s | **21.5, 23.7** | 10 |
| Cold drain beside etcd, on 32 cores and on 6 | **1.4 to 1.7 times; 0.8** | 2; 1 |

Nothing shows that a move is cheaper than in 0.3.0, whose runs beside these collapsed. The comparison with etcd does not give both sides the same time to start. Next: the third commit, and the checks of signatures.

## Takeovers (41)

All five parts have landed: [standby-copies.md](standby-copies.md), [takeovers.md](takeovers.md). It lacks the fix of the drain above, and the floors at a fifth.

- A million jobs were taken over in 73, 85 and 83 s (120). A sick million drained to its standbys in 49.5 s (180). Other moves took seconds meanwhile.
- A zone was cut off, and one destroyed, with over 11,000 transfers in flight each way. [Every payment was exact](promises/release-0.4.0.md).

## Losing the sink (42)

All five parts have landed: [recovering-the-sink.md](recovering-the-sink.md), [recovering-a-zone.md](recovering-a-zone.md). All that it must show has run. It stays open for the second item above.

- Losing the leader's city at peak made a payment 1.06 s late.
- A sink of 2 million jobs, with a young ledger, was recovered in 42 s at 0a8f5ed1. That has not been repeated.
- Raft's timers do not follow the round trip, and the sink's highest rate at 30 ms is not measured.

## Live jobs (43)

Parts 1 to 4 and 6 have landed: [live-jobs.md](live-jobs.md), [versions.md](versions.md).

- Part 5 is not built, so K17 is open. [A child process is cheap enough](steps-that-hang.md).
- Of 1,057,287 instructions with a takeover, none was lost, doubled or reordered. **That drill failed all the same,** since its cores were overloaded and moves stalled for minutes. Repeat it on a quiet machine.
- **The floor of 100 ms over is missed.** The p99 was 452 and 461 ms, where the links take up to 262.

## The manual and the regulator's questions (44)

- Part 1: [the manual is rewritten](the-manual.md). [A new operator](promises/manual-alone.md) took ten wrong turns and found three bugs, all now fixed. Nobody has repeated that trial. CI runs the printed commands of only some procedures.
- Part 2: thirty classes and 22 messages have ordinary names. The transport's are left.
- Parts 3 and 4 have landed, but `docs/console.png` shows the old layout.
- Part 5: [the release check](promises/release-0.4.0.md) has run, and found the two wrong answers above.
- Each earlier release's data opens whole, and its exports verify. The package runs the demo with the checkout gone.
