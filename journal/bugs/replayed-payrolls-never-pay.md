# Replays and listings of payrolls never end

**Found by** the tester of [the fix that caused it](reading-payrolls-kills-the-sink.md) (a model), also as `listing-payrolls-never-ends`. After a worker's restart none of 48 jobs with steps of 1,000 effects paid again, and six listings at once were never answered. The sink's leader spun, and was well.

**Cause.** A walk back along a job's payments began again in each slice of the loop, and got further only if all that it had read was still in one cache. Counted by their heap, five such walks pushed each other out. Before that fix it would have taken more of them, or bigger payments.

**Fix.** The cache holds only each payment's link and time, so thousands of walks fit whatever their payments weigh. The payments are then read one by one, and a replay goes on with those that a slice has brought.

**Test.** `LongReadsTest.manyReplaysOfPayrollsAllEnd`, which failed before. With eight jobs it did not.

**Cost.** A walk that takes several slices reads its payments twice.
