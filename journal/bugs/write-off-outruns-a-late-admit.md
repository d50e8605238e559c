# write-off-outruns-a-late-admit

**Found by** the tester of lost zones (a model), in 0.5.0.

**How it showed.** Two zones were cut off together, and a job moved between them. The receiver was destroyed. The sender came back, and the write-off stranded the job 8 s later, though the standby of both had its copy.

**Cause.** The standby had reported long before that it had finished, and its next round was up to 16 s away. Only that round asks a sender for an Admit.

**Fix.** The sender's Seal changes the shard's stamp, so the standby must look again. It gives no [final no](../a-final-no.md) while the move's other end can act.

**Test.** `LastChanceTest.aStandbyLooksAgain…`, which fails without the fix.

**Cost.** One more round for each such record.
