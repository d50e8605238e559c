# `job show` counts an instruction that the log lacks

**Found by** the tester of related places (a model).

**How it showed.** With the storage away, `job send` timed out. `job show` and `job history` showed the instruction as consumed, so it was not sent again. A recovery of the sink then lost it.

**Cause.** `GetHeads` and `ReadJob` told of unshipped changes, with no sign of that.

**Fix.** `GetHeads` marks such a row, and `CustodyClient.locate` then asks again with `once_shipped`. `ReadJob` waits. See [the design](../replies-wait-for-the-log.md).

**Test.** `UnshippedFactsTest.aRowThatTheLogLacksIsMarkedOrRefused` and `anInstructionThatTheLogLacksIsNeitherShownNorSkipped`.

**Cost.** While the storage is away, a job that has changed has no history, and `job show` lacks its steps and instructions.
