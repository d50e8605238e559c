# write-off-of-running-zone

**Found by** the tester of operators' procedures (a model).

**How it showed.** With only the operator's own link to it out, a paying zone was written off, with exit 0.

**Cause.** [A write-off was a flag in a description](../deciding-a-write-off.md). The command took no answer from the zone's replicas for proof that they had stopped, and the sink checked nothing.

**Fix.** The sink refuses until the zone has been silent for 90 s, to it and to the zones that call it. The command waits for that, and fails if the zone is still heard after its timeout. It then asks the other zones itself, since one that is cut off from the sink may hear the zone.

**Test.** `WriteOffTest.aZoneThatTheSinkHearsIsNotWrittenOff` and the two tests after it, and `RunbookIT.twoZonesAreLostForGood`.

**Cost.** The 90 s.
