# federation-lock-shuts-out-other-users

**Found by** the tester of the fixes to evidence (a model). Rank 3.

After one user had edited the federation file, no other could. The first fix of [federation-adds-side-by-side-lose-sites](federation-adds-side-by-side-lose-sites.md) caused it, and that page has the account. It was never released.

**Test.** `FederationsTest.whoeverMayReplaceTheFileCanTakeItsLock`.
