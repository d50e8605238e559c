# visits-says-never-for-a-move-that-a-takeover-voided

**Found by** the reader of the join (a model), on real processes, before takeovers were released. Rank 1.

**How it showed.** z01 and z03 were cut off together. z03 admitted a job from z01, and z02 took that job over. `lineage visits --zone z03` then listed nothing, and exited with 0.

**Cause.** `Trail` dropped the records that a Takeover had voided, so that they would not count as a fork. Nothing else listed them.

**The same mistake elsewhere.** It also dropped the false branches of a recovered zone, and took that zone for a witness to what it had forgotten. `departures` called the void move admitted, called a Seal that its sender took back unsettled, and said "Nothing left" of a zone whose jobs were taken over. A Takeover that the sink had refused could count as the job's place.

**Fix.** `OtherBranches` lists every branch beside the verified chain in one way, whatever left it. ["Never"](../an-auditors-no.md) needs the word of each zone on any branch, and a recovered zone has no word for the time before. `departures` asks the sink which moves a Takeover replaced.

**Tests.** `NoWithoutProofTest`, from `aZoneThatAdmittedAMoveWhichATakeoverVoidedWasVisited` on. Fourteen of its cases failed before the fix.

**Cost.** For a job that was in a destroyed or recovered zone, `visits` lists what it knows and exits with 3, for good. `departures` needs the sink from format 7.
