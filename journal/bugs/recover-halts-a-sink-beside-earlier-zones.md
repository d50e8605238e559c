# `ledger recover` halted a healthy sink beside zones of 0.5.0

**Found by** the tester of [the fix that caused it](recover-halts-a-sink-it-cannot-reach.md) (a model).

**How it showed.** The sites ran 0.5.0, and the operator had the new command, as in the first step of an upgrade. Only the operator's machine was cut off from the sink. `status` offered `ledger recover`, which halted the idle sink for good.

**Cause.** The fix went by a figure that a zone of 0.5.0 does not send, and took its absence for silence. It also replaced the test case that covered such a zone.

**Fix.** Without the figure, `SiteReport.hears` goes by the zone's old flag. The cost is that flag's fault: it stays set for 10 s after a start, so a recovery may have to be repeated.

**Test.** `OutagesTest.aDeadSinkIsToBeRecoveredUnlessAZoneReachesIt` has both cases.
