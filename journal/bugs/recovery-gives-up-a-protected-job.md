# recovery-gives-up-a-protected-job

**Fixed.** Rank 1. **Found by** a tester of 0.5.0 (a model), on real processes.

**How it showed.** A zone was restored from a backup that lacked three protected jobs. Its standby was cut off from the sink, and from nothing else. After 9 s `zone recover` said that no zone had a state of them, and told the operator to retire each. The standby had all three.

**Cause.** An empty answer to a fetch meant four things: the zone has no state, it is busy, it cannot ask the sink who may have one, or the call was lost. The recovery waited only for zones that sent no pings.

**Fix.** A zone says `has_no_other` when it knows. A lost job stays unsettled until every zone has said so, and the sink has answered about each state that came. The recovery names the zones that it waits for.

**Test.** `RecoveredZoneTest.aForgottenJobStartsFromItsStandbysCopyOnceThatZoneIsBack`, with the cut from the sink.
