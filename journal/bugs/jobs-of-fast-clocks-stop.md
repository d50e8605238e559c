# Jobs that were created under fast clocks stop

**Found by** a tester (a model), from reading. Once the clocks were set right, such a job waited until they reached its due time again. `status` said well, and no command mended it.

**Cause.** A schedule never moved to before where it began. That was meant as a safe stop, and the check for overdue jobs believed the same due time.

**Fix.** Under [the new rule](../calendar.md#one-rule-for-wrong-clocks), a due time moves with the date in both directions. A jump of over an hour moves neither. Finalizing a shard frees the jobs that 0.3.1 had stopped.
Until then its entries must apply as 0.3.1 applies them. So a job can still be held there, but it counts as overdue and shows in `status`.

**Tests.** `WrongClocksTest.aJobThatIsCreatedUnderFastClocksPaysOnOnceTheyAreRight`, whose calls hear `EARLY` at b6e5f822, and `format4KeepsItsShiftsAndFinalizingEndsTheirHold`. The seeds catch `sink-holds-jobs-of-fast-clocks.patch`.

**Cost.** None.
