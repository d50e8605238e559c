# retired-signing-key-comes-back

**Found by** the second tester of the operator's tools (a model). Rank 2.

**How it showed.** After a rotation, a replica's key in force was deleted. The next `replica apply` or `keys rotate-signing` exited 0, and listed the retired key in a new roster.

**Cause.** A roster takes each replica's last key file, and old files stay. Only revoked keys were checked.

**Fix.** Before a roster is signed, the keys that it drops are added to `root/retired-keys`. A replica that offers one of those is treated as having no key to offer: it keeps its place, and the command says why.

**Test.** `KilledChangesTest.aRetiredKeyDoesNotReturnWhenItsSuccessorIsLost`, which failed before the fix.

**Cost.** One more file in `root/`. It cannot know the keys that were retired before it existed; `--revoke` covers those.

**Turned down.** Deleting a retired key's file. A rotation that is interrupted may still need it.

**The tester of the fix** read it and found nothing, but had no time to run it.
