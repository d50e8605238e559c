# blip-puts-off-a-suspension

**Found by** the tester of clients' histories (a model), on real processes.

**How it showed.** One replica was dead, and a minute later the site held an election. After 140 s the dead one was still not suspended, so a restart of another stopped the site.

**Cause.** Each leader counted the silence from 0.

**Fix.** The count outlasts the term, and a leader sends it to its followers with its heartbeats (`Silences`). Time without a leader is not counted. A wrong count can only suspend a replica sooner, which is safe at any time.

**Tests.** `SuspensionTest.electionsPutOffNoSuspension` and `norDoesAHandover`.

**Cost.** A few bytes in each request while a voter is silent. Nothing is stored.

**The tester of the fix.** No tester has tried it yet.
