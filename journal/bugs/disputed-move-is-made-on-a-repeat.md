# A disputed move was made when its request was repeated

**Found by** the simulator, in seed 4005732 at f26b1029.

**How it showed.** A move heard `DISPUTED`, since a restored zone had forked the job's chain. The true branch then came to the same zone, at the same epoch. The client repeated its request, the job moved, and the client heard `DONE`. The manual promises that a repeat hears the first outcome.

**Cause.** A zone recognized a repeat by the Seal that ended the request's epoch. It did not look while it held that epoch, since on one branch a held epoch has no Seal.

**Fix.** The zone also compares a request with the job's Seals that the sink refused. It already kept that list, which is empty for nearly every job.

**Test.** `RestoredZoneTest.aDisputedMoveKeepsItsOutcomeWhenTheTrueBranchArrivesAtItsEpoch`, which failed before the fix.
