# Half a character fails other calls

**Found by** the tester of the tools (a model).

**How it showed.** One id that was cut inside an emoji made 483 of 500 sound sends by the same client fail.

**Cause.** `HeadLookups` shares a call among many reads, and checked only each id's length. The session then refused the whole call.

**Fix.** An id that no job can have joins no call.

**Test.** `HeadLookupsTest.anIdThatNoJobCanHaveIsKeptOutOfTheCalls`.
