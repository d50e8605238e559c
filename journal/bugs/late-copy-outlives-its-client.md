# late-copy-outlives-its-client

**Found by** the tester of the later fixes to calls (a model), and apart by reading. Rank 1.

**How it showed.** A caller sent `Reopen` in a cut, timed out and ended. The operator then ran `zone open` and `zone close`. Some seconds later the first caller's kernel sent its copy again, and the closed zone opened.

**Cause.** [Numbered streams](../final-answers.md) fenced only the same client's copies, and the guard for other callers did not see numbered clients' answers.

**Fix.** That guard now records and checks every client's calls.

**Test.** `PlainGrpcIT.aLateCopyFromAClientThatHasGoneIsNotObeyedEither`.

**Cost.** A call that another client has made since this one connected takes one more round trip.

**The tester of the fix** found that it [refused a live client, and reordered its calls](live-client-doubted-for-ever.md).
