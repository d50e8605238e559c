# Keys that were saved again are paid again

**Found by** the tester who worked from public exports (a model).

**How it showed.** A copy of a file looked the same, but its keys had a detached accent, a zero-width space or a direction mark. It paid 850 of 425.

**Cause.** The check of spelling was private to the making of jobs.

**Fix.** `Spelling.requireOne` checks ids, labels, keys and drains' ids. It refuses and does not mend, since a job may have the odd key already.

**Test.** `SavedAgainTest.aKeyThatIsNotWhatItLooksLikeIsRefused`.
