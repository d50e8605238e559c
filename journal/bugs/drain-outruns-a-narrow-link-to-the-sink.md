# drain-outruns-a-narrow-link-to-the-sink

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The receiver reached the sink over 2 Mbit/s. A drain of 100,000 jobs finished in 11 s, while 92,552 Admits still waited for the sink. Jobs stopped for up to 62 s.

**Cause.** A sender's window went by verdicts, which do not wait for the receiver's link to the sink.

**Fix.** A zone tells its peers at once when over 256 KiB of its advances are unanswered, and some have waited 600 ms past the round trip. They start no more of a backlog until that ends, and go back to their first window.

**Test.** `StalledJobsTest.andForOneWhoseAdmitsAreQueuingForTheSink`.

**Cost.** A drain to such a zone runs at the link's speed. Its effect on a drain that is only short of CPU was not measured.

**Turned down.** Going by the wait alone. Where the sink is always slow, moves by name would then keep every drain waiting for good.

**A second cause was our own.** With that fix under 10,000 Admits waited, but jobs stopped for 106 s. The first fix of [arrival-oversleeps-a-newer-date](arrival-oversleeps-a-newer-date.md) had every job that arrived ask the sink after 10 s, due or not, and those writes filled the link. That fix is replaced. `StalledJobsTest.drainedJobsThatAreNotDueSendTheSinkNothing` failed with it.

Leaving the link idle after each queue, for as long as it had lasted, did not help (104 s).

No tester has tried it yet.
