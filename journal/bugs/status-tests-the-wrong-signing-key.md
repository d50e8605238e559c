# status-tests-the-wrong-signing-key

**Found by** the second tester of the operator's tools (a model). Rank 2.

**How it showed.** A replica's token was gone. After `keys add-signing`, and before the rotation, `status` exited 0, and stopping the next replica stalled a sealed job. With a moved PIN file that state lasted.

**Cause.** A replica tried only its newest key, and then listed all as held. Of two files for one key it signed with the older.

**Fix.** It tries every key, and lists those that sign. Of two files for one key the newer counts, and a failure to sign has the files read again.

**Tests.** `KeyCheckTest.anOlderKeyThatCannotSignIsNotListed`, and the end of `TokenKeysTest.aTokenSignsExactlyAsTheSameKeyDoesInMemory`.

**Cost.** Each `status` signs once with every key that a replica still has.

**The tester of the fix** read it and found nothing, but had no time to run it.
