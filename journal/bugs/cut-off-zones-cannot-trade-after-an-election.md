# cut-off-zones-cannot-trade-after-an-election

**Found by** the tester of the core (a model). Rank 3: the job kept paying where it was.

The replicas of z01 and z02 were cut off from the sink, while their workers and z03 reached it. A move from z01 to z02 was done through z03. After z01 changed its leader, the next gave up: "the sink has not said that it knows z02".

**Cause.** A job is sealed only to a zone where it can pay. The evidence for that was the receiver's own link to the sink, or the sink's direct word in this term. A new leader that relays has neither, and dropped what a relay brought.

**Fix.** While a zone is cut off, a relayed list of the zones that can pay will do, if the receiver also says that its workers reach that shard. The list must be newer than the receiver's last silence, as a direct one must. It is used for nothing else.

**Turned down.** Believing the relay alone. A lying one could then have a job sealed to a written-off zone that has come back, which would strand it. The sink refuses such a zone's workers, so that zone's own word contradicts the lie.

**Tests.** `CutLinksTest.zonesThatBothRelayStillTradeAfterAnElection` failed before the fix. `butNotOnTheRelaysWordAlone` guards the second condition. The tester's script passes, with and without its trigger.

**Cost.** If the receiver's workers are cut off too, a new leader's move to it still waits. The job could not pay there.
