# write-off-cannot-be-run-again

**Found by** the tester of operators' procedures (a model).

**How it showed.** If the shards knew different versions of the lost zone, every run after the first exited 2.

**Cause.** [A write-off was a flag in a description](../deciding-a-write-off.md). Each shard kept its own description under the same version, and the file refused two that differed.

**Fix.** Two descriptions of a written-off zone with one root key are merged.

**Test.** `FederationsTest.aWriteOffIsRepeatedWithAnyVersionAndUndoesNoRevocation`.

**Cost.** None.
