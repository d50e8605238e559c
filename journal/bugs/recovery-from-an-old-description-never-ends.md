# A recovery from an old description never ended

**Found by** the tester of the operator's tools (a model).

**How it showed.** The operator's files came from a backup from before a replica was replaced. `ledger recover` signed version 2 of the sink's description where the zones had version 3. It then waited for the zones for ever, and did not say why.

**Cause.** It never asked anyone for the newest description, and hid the zones' refusals.

**Fix.** Before the claim it asks the zones, and goes on from the newest description that the shard's root key has signed. Refusing would have been simpler, but an operator in a disaster would then have to cut that description out of another file by hand. While it follows a recovery, it shows each refusal.

**What is left.** If every zone is down at the claim, it goes by the files. The refusals then show, and running the claim again mends it.

**Test.** `RecoveryIT` begins its second recovery from the files as they were before the first.
