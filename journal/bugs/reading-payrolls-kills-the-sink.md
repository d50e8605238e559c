# Reading archived payrolls ends the sink's leader

**Found by** the tester of clients (a model). After 4,500 steps of 1,000 effects were archived, `custody payments` ended replicas with `OutOfMemoryError`.

**Cause.** The leader kept archived payments parsed, and counted each as its bytes plus 600. Parsed, a small effect takes about twenty times its bytes.

**Fix.** They are kept as bytes, and a page ends at 16 MiB of heap, counted by its effects.

Only counting them rightly was turned down: one block of small effects would then not fit, so a read would push out the payment that it had come for.

**Test.** `ArchiveTest.payrollsThatWereReadFromTheArchiveAreKeptAsBytesAndPagedByTheirHeap`, which failed before.

**Cost.** Each read parses them again, and pages of such steps are shorter.

**The tester of the fix** (a model) found that it had made [walks push each other out](replayed-payrolls-never-pay.md).
