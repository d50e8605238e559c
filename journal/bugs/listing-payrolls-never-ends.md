# Listings of payrolls never end

**Found by** the tester of the archive's fix (a model). It is [the same bug](replayed-payrolls-never-pay.md).

**Test.** `LongReadsTest.manyReplaysOfPayrollsAllEnd`. No test lists many payrolls at once.
