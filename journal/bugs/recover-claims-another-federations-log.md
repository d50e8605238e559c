# `ledger recover` claimed another federation's log

**Found by** the tester of the operator's tools (a model).

**How it showed.** In a rehearsal, an operator gave `ledger recover sink --from` the directory of the live federation's log. The command claimed it with exit code 0, and the live sink halted for good.

**Cause.** The claim checked only the shard's name, and every undivided sink is called `sink`.

**Fix.** It reads the shard's own description from the backup, and refuses unless that has the operator's root key. A key in the log's header would be simpler, but existing logs have none. The backup's parts are in the order of their keys, so the look-up reads only a few of them.

**Test.** `ShipperTest.norIsTheLogOfAnotherFederationsSink`.
