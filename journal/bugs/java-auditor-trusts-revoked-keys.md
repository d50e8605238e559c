# java-auditor-trusts-revoked-keys

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** An `Auditor` that a program had kept said `VERIFIED` of copies signed by keys that had since been revoked.

**Cause.** It copied the federation once.

**Fix.** It takes the client's federation anew for each question.

**Test.** `ShardedSinkTest.aKeptAuditor…` failed before the fix.

**Cost.** Each question checks the rosters' signatures again.

No tester has tried the fix yet.
