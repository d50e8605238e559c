# A late Seal used up a standby's copy

**Found by** a simulator seed. No release had it.

**How it showed.** A zone was drained to its standby, which fell silent. The sender took its job back, and later placed a new copy there. The old Seal then arrived. The job counted as protected for good, and had no copy, so a takeover would have left it behind.

**Cause.** A drain to the standbys sends no state if the receiver's copy has the Seal's hash (T12). The job had not stored a new state, so the new copy had that hash too. The standby admitted the job from it, and erased the state when the sink refused that Admit.

**Fix.** No Seal uses a copy that a holder sent in a later epoch. That is the rule by which a late copy replaces no newer one (T2).

**Test.** `TakeoverTest.aSealThatArrivesAfterItsSenderTookTheJobBackDoesNotUseUpTheNewCopy`, which failed before the fix.
