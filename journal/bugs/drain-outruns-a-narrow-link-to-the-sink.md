# drain-outruns-a-narrow-link-to-the-sink

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The receiver reached the sink over 2 Mbit/s. A drain of 100,000 jobs finished in 11 s, while 92,552 Admits still waited for the sink. Jobs stopped for up to 62 s.

**Cause.** A sender's window went by verdicts, which do not wait for the receiver's link to the sink.

**Fix.** A zone tells its peers at once when over 256 KiB of its advances are unanswered, and some have waited 600 ms past the round trip. They start no more of a backlog until that ends, and go back to their first window.

**Test.** `StalledJobsTest.andForOneWhoseAdmitsAreQueuingForTheSink`.

**Cost.** A drain to such a zone runs at the link's speed. Its effect on a drain that is only short of CPU was not measured.

**Turned down.** Going by the wait alone. Where the sink is always slow, moves by name would then keep every drain waiting for good.

**Still open.** Under 10,000 Admits now wait, but jobs stopped for 106 s. The second cause is the fix of [arrival-oversleeps-a-newer-date](arrival-oversleeps-a-newer-date.md): every job that arrives asks the sink after 10 s, due or not, and those writes fill the link. With that wait set to ten minutes, the longest stop was 9 s. `StalledJobsTest.drainedJobsThatAreNotDueSendTheSinkNothing` is marked as a known bug.

Leaving the link idle after each queue, for as long as it had lasted, did not help (104 s).

No tester has tried it yet.
