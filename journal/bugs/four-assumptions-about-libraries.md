# four-assumptions-about-libraries

Each was found by reading our code beside the library's. Each test failed before its fix.

| We assumed | In fact | Fix | Test |
| --- | --- | --- | --- |
| A thread for each key keeps a hung token from blocking its replacement | Every key took one lock for its whole PKCS#11 library | Each key has its own lock. The library is locked only to restart it, and is not restarted while a call is in it, which PKCS#11 forbids | `TokenKeysTest.aKeyThatHangsHoldsUpNoOtherKeyOfItsLibrary` |
| JDBC's `setTransactionIsolation` lasts for a transaction | pgjdbc sets it for the session, which a pooler gives to other programs | Each transaction begins with `SET TRANSACTION` | `PostgresFaultTest.theIsolationLevelIsSetForEachTransactionAndNotForTheSession` |
| The driver honours `preferPrimary` | We dial each host alone, for `.pgpass`, so it has nothing to compare | A first pass asks each host to be a primary | `PostgresFaultTest.aPreferredPrimaryIsChosenOverAStandbyThatIsListedFirst` |
| Closing RocksDB cancels a manual compaction | Only one that was given options with a cancel flag | `compact()` passes such options | `RocksTest.closingCancelsACompaction` |

**What remains.** Some libraries see a newly attached token only after a restart. While another token hangs in such a library, the new one needs a restart of the replica.
