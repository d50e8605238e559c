# An unnoticed restore erases a zone's standby copies

**Found by** a tester, with real processes. No release had it.

**How it showed.** The copies of z01's jobs moved from z02 to z03. Then z01 was restored from an earlier backup. It had signed nothing since, so it never found out. It believed that z02 had the copies, and told z03 to erase them. It still counted the jobs as protected, and a takeover left them behind.

**Cause.** Placing a copy leaves no trace in the holder's tree. `LossCheck` notices a standby's restore, but not erasures that the holder has forgotten asking for.

**Test.** `StandbyCopiesTest.aHolderThatNeverNoticesItsRestoreKeepsACopyOfEachJob`.
