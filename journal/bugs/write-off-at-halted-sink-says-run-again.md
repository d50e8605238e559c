# write-off-at-halted-sink-says-run-again

**Found by** a reviewer of the design (a model).

**How it showed.** A restored sink had halted. It took a write-off, and the command listed step 2 as a job's last where 30 were paid. It said "Run this again", and never named the halt.

**Cause.** Only the command checked for a halt, and it did so last. It printed the list in a `finally` block, so that an earlier failure skipped the check and not the list.

**Fix.** [The sink gives the list](../deciding-a-write-off.md), and only for a final write-off. A shard that has halted or waits refuses both the write-off and the list, even with `allow_incomplete`. The command prints nothing until it has every shard's whole list.

**Test.** `WriteOffStagesTest.aHaltedShardTakesNoWriteOffAndGivesNoList`.

**Cost.** A halted shard no longer lists even an earlier write-off's jobs. `custody payments --allow-incomplete` still reads what it has.
