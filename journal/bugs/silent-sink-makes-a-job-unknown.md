# silent-sink-makes-a-job-unknown

**Found by** the tester of clients (a model).

**How it showed.** While the sink was slow, a job that had paid was "no job: check the id, or create it", with exit 2.

**Cause.** The client concluded that from the zones that it could ask, which leave out written-off ones and any that its file lacks.

**Fix.** Only the sink says that there is no such job. Otherwise the call fails with `UNAVAILABLE`, which is exit 3.

**Test.** `MoverTest.onlyTheSinkCanSayThatThereIsNoSuchJob`, which failed before the fix.

**Cost.** A mistyped id gets exit 3 while the sink is away.
