# carried-record-is-lost-with-the-sink

Found by seed 2002664 at 6d1c8188.

**How it shows.** A job leaves a zone before the sink has taken one of that zone's earlier records, such as a Reassign. The zone is restored from a backup, and forgets the record. The receiver brings its copy to the sink, which is destroyed before it ships that. The recovered sink never gets the record, so the job never pays again. Nothing is paid twice.

**Cause.** In a recovery, a zone offers its own records, with its copies of the Seals and verdicts beside them (`LostRecords.addCopiesBeside`). It did not offer the earlier records that a Seal carried.

**Fix.** A receiver notes which records came with each Seal, in a row for its verdict, and offers those too. A move that carries none, as most do, writes no such row. The seeds no longer avoid destroying a shard while a zone is declared lost.

**Test.** `RecoveredSinkTest.aRecordThatOnlyAPeerCarriedIsBroughtAgain`, which failed before.
