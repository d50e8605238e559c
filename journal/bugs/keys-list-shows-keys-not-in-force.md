# keys-list-shows-keys-not-in-force

**Found by** the tester of operators' tools (a model), on real processes.

**How it showed.** A cold zone refused a rotation. `keys list` then showed only the refused keys, so an operator who revoked those revoked nothing that had ever signed.

**Cause.** It listed the newest roster that the root key had signed, which is written before the zone takes it.

**Fix.** `root/` also keeps the roster before. That is the one listed until the site's description retires it, and the newer keys are listed as `proposed`.

**Test.** `KilledChangesTest.aRosterThatTheZoneHasRefusedDoesNotCountAsInstalled`.

**Cost.** One more file in `root/`, and a new value in the column `use`.

**Turned down.** Asking the zone, since the list is needed most when the zone is lost. So a `root/` from a backup still lists the keys of its time.
