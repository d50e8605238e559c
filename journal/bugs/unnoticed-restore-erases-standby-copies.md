# An unnoticed restore erases a zone's standby copies

**Found by** a tester, with real processes. No release had it.

**How it showed.** The copies of z01's jobs moved from z02 to z03. Then z01 was restored from an earlier backup. It had signed nothing since, so it never found out. It believed that z02 had the copies, and told z03 to erase them. It still counted the jobs as protected, and a takeover left them behind.

**Cause.** Placing a copy leaves no trace in the holder's tree. `LossCheck` notices a standby's restore, but not erasures that the holder has forgotten asking for.

**Fix.** Each new leader of a holder asks its standbys which of its copies they have (`RollCall`). Until a standby has confirmed a job's copy, the job does not count as protected, and no other copy of it is released. A missing copy is made again, and the others get their two minutes afresh. A standby confirms no copy that it is reviewing, since an earlier leader may just have released it.

Every leader asks, and not only the first after a cold start, so nothing has to be stored or handed on. It sends ids and no states, 500 to a call, which is about the work of one sweep. In a big zone the count of protected jobs therefore takes a while to climb back after an election. That time has not been measured.

**Tests.** `StandbyCopiesTest.aHolderThatNeverNoticesItsRestoreKeepsACopyOfEachJob`, which failed before the fix, and the three after it.
