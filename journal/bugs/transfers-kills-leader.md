# transfers-kills-leader

**Found by** the tester of the fixes to calls and evidence (a model). Rank 2. It was never released.

**How it showed.** 400 moves waited for a silent zone while their states grew. When they went, a listing of transfers ended the sender's leader with a `NullPointerException`.

**Cause.** To make a transfer's age independent of clocks, bea37e18 counted it from when its run began to be signed. States that have grown put one run's Seals in several entries, and between those a transfer exists whose run has no such time.

**Fix.** Its age is 0 until then. The other readers of that time see only runs that are sealed.

**Test.** `OperatingMovesTest.transfersAreListedWhileOnlyPartOfARunIsSealed` failed with the same exception.

**Cost.** None.
