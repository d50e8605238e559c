# The steps in doubt of a job that ended have no amounts

**Found by** the tester who followed the manual as a user (a model).

**How it showed.** Jobs ended while the off-site storage was away, and the sink was lost. Their steps were listed as in doubt with `unknown` effects, so nothing could pay them.

**Cause, fix and cost** are those of [the vanishing final payment](final-payment-vanishes-in-a-recovery.md). The log is shipped in order, so a job whose final step is there has no step that a recovery can lose.

**Test.** `RecoveredSinkTest.aJobThatTouredAndAJobThatRanToItsEndKeepTheirChains`.
