# K13: a step is early after an unstored delay, or under clocks that are ahead

**Found by** the project's own records, as the two exceptions to promise 1.

**Clocks that jump ahead: fixed**, with [mended clocks](mended-clocks-pay-early.md). Schedules now move with the jump, and back when it is mended. `WrongClocksTest.clocksThatJumpAheadAndBackChangeNoStepsTime` reproduces it. Clocks that were ahead from a job's creation never made it early.

**Clocks that move ahead while every replica is stopped: fixed, unless every machine reboots.** This was first recorded as impossible, which a second look (by a model) showed to be wrong: on Linux a monotonic clock counts from the boot, and so outlasts its process. Each replica now gives a hash of its boot's id with its time, and a new process takes over what the note has for that boot. `WrongClocksTest.norIfAllAreSetWhileStoppedAndOneMachineHasNotRebooted` failed before. It costs this: machines that are all suspended while the sink is stopped move the schedules, as they did while it ran.

**If every machine reboots: [fixed](reboot-pays-an-hour-early.md).** We had thought that impossible, since one zone could then move every other zone's payments.

**A delay that 0.2.0 never stored: no fix is possible.** If 0.2.0 stored the state after a job's last step, the state before it is gone, so the step cannot be run again. Two jobs whose last steps asked for a day and for a year leave the same bytes in every log and table. Any wait is early for one or late for the other. The sink waits for the longest delay that it has any sign of, which is later than 0.2.0 itself would have paid after a restart.

The third case in the records, a worker of 0.2.0 that starts a job, went with [K11](K11.md).

**Since 0.4.0,** [one rule for wrong clocks](../calendar.md#one-rule-for-wrong-clocks) has replaced the handling of leaps that is described here.
