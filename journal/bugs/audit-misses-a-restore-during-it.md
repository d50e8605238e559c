# audit-misses-a-restore-during-it

**Found by** reading (a model).

**How it showed.** In a unit test, an audit passed though the sink halted while it ran.

**Cause.** The trees and the marks were checked only at the start.

**Fix.** An audit that has found nothing checks both again at its end, with the marks from its start too. A zone that says that it was restored is a finding.

**Test.** `NoWithoutProofTest.anAuditFindsARestore…` failed before the fix.

**Cost.** One more round of proofs for each audit.

No tester has tried the fix yet.
