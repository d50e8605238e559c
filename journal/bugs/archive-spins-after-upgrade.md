# archive-spins-after-upgrade

**Found by** the tester of clients (a model), after it had been a lead. Rank 2. It was never released.

**How it showed.** A run of `ledger archive` on 0.3.0 failed after it had planned a full file of payrolls. After the upgrade the command never ended, and nothing was ever freed.

**Cause.** A file ends with the block that passes 32 MiB, and [blocks of payrolls are now smaller](reading-payrolls-kills-the-sink.md). So the file ended before its plan, and one that is short of its plan is not written.

**Fix.** Only the plan ends a planned file.

**Test.** `ArchiveTest.aFileThatRelease030PlannedIsFinishedThoughThisOneWouldEndItSooner` failed before. In the script all 12,000 payments are archived.

**Cost.** If 0.3.0 had written that file and not logged it, other blocks give it another hash, so the directory has two files of the same range and payments. The sink reads only the one that it logged.
