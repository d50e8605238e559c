# java-repeat-calls-a-done-move-refused

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** A repeat of a done move failed with `isRefusal()` true, when the job had since passed through a zone that the client's file lacked, or its sender had been restored.

**Cause.** The client took three status codes as proof that no copy had moved the job, whatever had raised them.

**Fix.** A failure to read a zone is never a refusal, nor is a zone's `FAILED_PRECONDITION`. "It has not reached that epoch" is one only if the sink's head agrees.

**Test.** `MoverTest.aZoneThatCannotBeRead…` and `norIsTheWordOfOneThatWasRestored` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.
