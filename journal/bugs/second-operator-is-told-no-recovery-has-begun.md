# A second operator was told that no recovery had begun

**Found by** the tester of the operator's tools (a model).

**How it showed.** With the federation file from before a recovery, `ledger recover sink` said that none had begun, and how to begin one. The sink was already recovered.

**Cause.** It judged by the first replica's number in that file.

**Fix.** It asks the zones for the shard's newest description before it says so. That costs a round trip.

**Test.** `RecoveryIT` follows its first recovery again with the old file.
