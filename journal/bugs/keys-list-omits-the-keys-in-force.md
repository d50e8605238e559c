# keys-list-omits-the-keys-in-force

**Found by** reading (a model), and shown in a unit test by the fixer of restored zones (a model).

**How it showed.** A rotation was killed after the zone took its roster, and the next was refused. `keys list` then had the keys before and after those in force.

**Cause.** The site's directory learned of an installed roster only when the command finished.

**Fix.** Each rotation first notes the roster that the zone has, if that is newer.

**Test.** `KilledChangesTest.oneThatItTookDoes…`, which failed before the fix.

**Cost.** None. No tester has tried the fix.

A related lead does not repeat. A revoked key cannot return under another replica's name, since revocations match the public key. `aRevokedKeyDoesNotReturnUnderAnotherReplicasName` checks that.
