# federation-adds-side-by-side-lose-sites

**Found by** the tester of operators' procedures (a model).

**How it showed.** Six `federation add` commands at once all exited 0, and the file lacked five of their zones.

**Cause.** Each read the file, changed it and renamed it, with no lock.

**Fix.** Every edit holds a lock on a hidden file beside it.

**Test.** `FederationsTest.editsSideBySideAreAllKept` has threads, and `FederationFileIT` has processes.

**Cost.** The directory must allow file locks.

**What the tester of the fix found** (a model). After one edit by root, no other user could open the lock. It is now made writable by all (`FederationsTest.whoeverMayReplaceTheFileCanTakeItsLock`).
