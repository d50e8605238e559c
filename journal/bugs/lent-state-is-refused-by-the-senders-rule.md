# A lent state is refused by its sender's rule

**Found by** a tester of the fixes for lost zones (a model), on real processes. Rank 1.

**How it showed.** Ten jobs moved from z01 to z02, which was destroyed before the sink had their Admits. The rules let them go from z02 to its standby z03, but not from z01. z03 stored none of the lent states, and a write-off stranded all ten.

**Cause.** The standby took the sink's head to name the holder, and that was still the Seal.

**Fix.** If a Seal's sender offers the state, and its receiver names the standby, the standby judges the copy as the receiver's. It takes the sender's word for the Admit only to store the copy. A takeover still needs the sink's head.

**Test.** `LentStateTest.soItDoesIfTheRulesBar…` failed without the fix.
