# reserved-id-is-never-answered

**Found by** the tester of clients (a model), by reading. It was shown with the Java client and scripted sites.

**How it showed.** A zone reserves an id, and its leader dies before the Create. `job show` then exits with 3 for as long as nobody creates that id, and suggests that a restored zone has forgotten the job.

**Cause.** The client took a reservation for proof that the job existed.

**Fix.** If the sink has no head, and every zone says that it never had the job and was not restored, there is no such job.

**Test.** `MoverTest.anIdThatIsOnlyReserved…` failed before the fix.

**Cost.** One more call, to find a job whose Create the sink does not have yet.

No tester has tried the fix yet.
