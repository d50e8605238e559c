# lost-zones-cut-keys-revoke-nothing

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** Keys were copied into `revokedKeys` without their last character. `keys sign` exited with 0, and `verify` still accepted their exports.

**Cause.** The list was signed unchecked, and is compared as whole strings.

**Fix.** `keys sign` refuses an entry that is not a whole key of that zone. No entry can be taken back, so a part may stay once the whole key is listed too.

**Test.** `RootSigningTest.aRevokedKeyThatIsCutShortIsRefusedUntilTheWholeOneIsListed`.

**Cost.** None. A cut key that was signed before this fix still revokes nothing in `custody verify`, though the Go verifier honours it.

No tester has tried the fix yet.
