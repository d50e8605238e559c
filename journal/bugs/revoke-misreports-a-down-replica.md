# revoke-misreports-a-down-replica

**Found by** the tester of clients' records (a model), on real processes.

**How it showed.** With a replica down, `keys rotate-signing --revoke` exited with 2, and said that the replica had no newer key.

**Cause.** The check ignored why the replica kept its key.

**Fix.** It names that reason, and exits with 1.

**Test.** `KilledChangesTest.revokingTheKeyOfAReplicaThatIsDownIsNoBadArgument`.

**Cost.** None.

No tester has tried the fix yet.
