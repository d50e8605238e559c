# lost-zones-cut-keys-revoke-nothing

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** Keys were copied into `revokedKeys` without their last character. `keys sign` exited with 0, and `verify` still accepted their exports.

**Cause.** The list was signed unchecked, and is compared as whole strings.

**Fix.** `keys sign` refuses an entry that is not a whole key of that zone. No entry can be taken back, so a part may stay once the whole key is listed too.

**Test.** `RootSigningTest.aRevokedKeyThatIsCutShortIsRefusedUntilTheWholeOneIsListed`.

## Entries that an earlier release signed

That left descriptions which were signed already. `custody verify` accepted a key that was cut short. The Go verifier refused it only if its start was whole. Such an entry also made every later change of the zone's roster fail, since that parsed each one.

**Fix.** `RevokedKeys` is the one reader of the list, for auditors, zones, the sink and changes of roster. The Go verifier has the same rule. An entry revokes each key of which it is a part, or whose id or public key it holds. A longer entry that contains it takes its place, so that `z01/replica-1` need not revoke that replica's later keys.

**Tests.** `ExportIT.rejectARevokedKeyThatWasCopiedBadly` runs both verifiers. It and `KilledChangesTest.soDoesOneThatAnEarlierReleaseListedCutShort` failed without the fix.
So did both tests of `CutKeysTest`, for the sink and for a restored zone, and `ExportIT.aPartOfARevokedKey…` without the rule for longer entries.

**Cost.** A very short entry, or an empty one, revokes every key that fits it until a whole one is listed. The sink goes by whole keys until format 6, so that its earlier logs replay alike.

**Turned down.** Exiting with 3 for any entry that is no key. No entry can be taken back, so nothing of that zone would ever verify again.

No tester has tried the fix yet.
