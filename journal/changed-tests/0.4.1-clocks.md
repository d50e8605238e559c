# Tests of clocks and Raft that changed in 0.4.1

[A second reader](0.4.1-second-reading.md) has checked these.

| Test | Change | Why |
| --- | --- | --- |
| `WrongClocksTest.format4KeepsItsShiftsAndFinalizingEndsTheirHold` | Replaced by `FinalizedDueTimesTest` | It required finalizing to bring a due time forward, which is [the bug](../bugs/finalize-pays-hours-early.md) |
| Six cases of `WrongClocksTest` in which most machines reboot | Moved to `LostCountTest`, which has zones | The rule now asks the zones. Clocks that boot far out, a late replica, a silent one, `pay` and `postpone` each still have a case. A long outage with right clocks no longer needs the operator |
| `WrongClocksTest.format4AcceptsNoJumpBack…` | Renamed, and also run with a small jump | Stricter |
| `DueTimesTest.ifBothClocksOfThatMachineAreWrong…` | The step is paid as soon as the clock is mended, and not 10 s later | A time that is confirmed waits for no silent replica. The due time must still be exact |
| `GateTest.assertPays` | The zone first tells the time, in a probe that answers no inquiry | Its cold starts are reboots, after which a shard needs that |
| `JoinedSimulationTest` | After the usual 40 seeds it runs up to 120 more, until each rare situation is reached | After a change of timing, none of the 40 had "third replica DOWN". No promise had failed |
| The planted bugs `sink-counts-a-jump`, `sink-holds-jobs-of-fast-clocks` and `term-outlasts-a-restore` | Planted again in the new code, and caught by scripted tests. The third is now another bug, since the leader's new rule covers the one that it took out | Fixed seeds shift with every change |
| `ClockFaults` and `clocks.cc` | No early step is excused after a reboot, a suspension or a small step. Clocks also creep | Stricter |
| The operator in `ClockFaults` | It follows the runbook, and no longer always postpones | A shard now doubts its clocks while its zones are silent, so postponing blindly can make jobs late. Seed 5201560 led to this. It knows from the simulator whether the clocks moved in the reboot, as the runbook's operator knows when the shard really stopped. No excuse was added |

Nobody else has checked these later changes.

| Test | Change | Why |
| --- | --- | --- |
| `LostCountTest`, the two cases of `--overdue` | The outage beside old zones lasts a day, and not 20 s | A short one no longer needs the operator, and has a case of its own |
| Its two expected failures | They pass, and also check the due time | Fixed |
| `WrongClocksTest.norIfTheyWereALittleBehind…` | It allows no early second | Stricter |
| `ClockFaults` | Half of the creeping is now slewing, and the kernel sees half of the suspensions | New faults, which draw no new dice. A first draft slewed by 806 ms in an instant, which no kernel does, and seeds 7117394 and 7123025 failed by that |
| `ClockFaults` | A reboot excuses late steps by the leap that a zone has yet to be told of | [That cannot be told from a suspension](../bugs/untold-zones-confirm-lost-time.md). No early step is excused |
| The simulator's `Loop` | A leader stays stopped while its machine is suspended, even if a pause ends | In seed 6004063 it took a job while its clocks stood still |
| Raft's `MemoryStore` | It has format 6 | So that every simulation has tags |

These came with the rule that [a tie of the zones waits](../bugs/one-zone-clock-delays-every-job.md).

| Test | Change | Why |
| --- | --- | --- |
| Six cases of `LostCountTest`: five in which one zone of two is wrong, and one in which a machine ran on beside slow zones | The shard must pay nothing, and then keep the exact due time once the clock is set or accepted. Five had required it to go on at once | Going on pays early in a run that looks the same |
| `LostCountTest.aMachineThatRanOnNeedsNoZone…`, and `norIfTheZonesHaveRestartedToo` in formats 4 and 5 | The step may be late by the outage. Each now also plays the run that looks the same | [That run paid early](../bugs/unconfirmed-time-pays-early.md) |
| `WrongClocksTest.clocksThatNtpSlews…`, backwards | The step must be late by exactly the slew | [Otherwise fast oscillators pay early](../bugs/fast-oscillators-pay-early.md) |
| `Simulation` and `ClockFaults` | Old formats get the faults of many clocks, and a third of the slewing goes back | Stricter. What NTP adds to an unfinalized shard with no leader is [excused](../bugs/unfinalized-shard-pays-early.md) |
| `ClockFaults`, in old formats only | The operator finalizes when `clocks accept` asks for that. A reboot that no zone's leader has counted excuses late steps | Of 4,400 seeds, two failed for each. The runbook has the first, and the second is [the cost of a fix](../bugs/unconfirmed-time-pays-early.md) |
| `KernelClocksTest` | It compares with a C program, and not with `/proc/uptime`. It checks the raw clock too | Some containers fake that file |
| `RollingUpgradeIT` | It also runs from 0.3.1 | The manual promises that |
