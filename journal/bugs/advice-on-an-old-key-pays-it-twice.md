# The advice on an old key pays it twice

**Found by** the tester of this release's fixes (a model).

**How it showed.** 0.5.0 had sent a key with a detached accent. The new command refused the same file, and said to save it as NFC. That row then paid again.

**Cause.** [The check of spelling](resaved-keys-are-paid-again.md) did not ask whether the job had the key.

**Fix.** Such a key passes if the job's history has exactly that one. Otherwise the refusal also says to leave it out if it was ever sent.

**Test.** `SavedAgainTest.namesThatAreTakenOrHaveNoTwinGoThrough`.
