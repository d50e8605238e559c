# K13: a step is early after an unstored delay, or under clocks that are ahead

**Found by** the project's own records, as the two exceptions to promise 1.

**Clocks that jump ahead: fixed**, with [mended clocks](mended-clocks-pay-early.md). Schedules now move with the jump, and back when it is mended. `LeapsTest.clocksThatJumpAheadAndBackChangeNoStepsTime` reproduces it. Clocks that were ahead from a job's creation never made it early.

**Clocks that move ahead while every replica is stopped: no fix is possible.** A sink that was stopped for a minute and has clocks a day ahead reads exactly what one reads that was stopped for a day and a minute. The second must pay a day's overdue steps. Zones' clocks could tell them apart only by becoming a say in when jobs pay, and they may be a day out.

**A delay that 0.2.0 never stored: no fix is possible.** If 0.2.0 stored the state after a job's last step, the state before it is gone, so the step cannot be run again. Two jobs whose last steps asked for a day and for a year leave the same bytes in every log and table. Any wait is early for one or late for the other. The sink waits for the longest delay that it has any sign of, which is later than 0.2.0 itself would have paid after a restart.

The third case in the records, a worker of 0.2.0 that starts a job, went with [K11](K11.md).
