# halted-sink-tells-reader-nothing-new

**Found by** a tester (a model), after etcd's issue 14303.

**How it showed.** A reader was 102 payments ahead of a restored and halted ledger. It got an empty page and no error, exactly as when nothing is new.

**Cause.** Only the command asked whether the shard had halted. `ListPayments` never compared `after` with the ledger.

**Fix.** The shard refuses: `DATA_LOSS` if it has halted, and `OUT_OF_RANGE` if `after` is beyond the ledger or the job's last step. A flag in the reply was turned down, since a program that does not know of it would still be fooled.

**Tests.** `GateTest.aHaltedShardRefusesItsReadersUnlessTheyAllowForThat` and `aReaderThatIsBeyondTheLedgerIsToldSo`.

**Left.** A reader is not told if a restored shard that nobody exposed has already paid past the reader's position. Only an off-site log prevents that.
