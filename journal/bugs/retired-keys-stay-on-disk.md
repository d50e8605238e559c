# retired-keys-stay-on-disk

**Found by** the tester of known leads about zones (a model), on real processes.

**How it showed.** All three old private keys were still in `signing/` after a rotation. A majority of them can [forge an export](K9.md).

**Cause.** Only the manual said to delete them.

**Fix.** A replica that applies a roster deletes the keys that earlier rosters listed, if their files are older than that of its key in force.

**Test.** `ChangesTest.aReplicaDeletesARetiredKeyOnlyIfItHasTheOneInForce`. `KeysIT` and `TokenIT` wait for the deletion.

**Cost.** A replica whose directory is read-only logs a warning instead. A key in a token is not destroyed.

The tester of these fixes (a model) restored a zone to before a rotation. It had no signer until a rotation with `--accept-risk`, and then aborted its open move.
