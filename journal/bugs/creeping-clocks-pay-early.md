# creeping-clocks-pay-early

**Found by** a reader of the project's records (a model). The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** The wall clocks were set 0.7 s ahead each minute. Steps became earlier by the sum, and nothing reported it.

**Cause.** Each minute every monotonic clock took a new origin from its wall clock, to take out drift. So did each machine that had rebooted.

**Fix.** No wall clock sets the count forward. A running machine keeps its origin, and a new one gets none that is ahead of the others'. Small steps add up to a jump, which moves only the date. Drift is still taken out if the count is *ahead*, by at most 500 parts in a million.

**What seeds then found.** A wall clock within a second of the count gives the date. A schedule that began under slow ones was paid under fast ones, 1.09 s early. A schedule now begins no earlier than the count.

**Tests.** `WrongClocksTest.wallClocksThatCreepAheadMakeNoStepOverASecondEarly` and `norIfTheMachinesRebootInTurnMeanwhile`. The simulator has the fault, and no longer excuses small steps.

**Cost.** None where NTP slews the clock, since Linux slews the monotonic clock with it. Where it only steps the clock, a slow oscillator makes schedules later by its drift, which is up to some seconds a day.

**The tester of the fix.** No tester has tried it yet.
