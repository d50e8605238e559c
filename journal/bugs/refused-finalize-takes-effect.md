# refused-finalize-takes-effect

**Found by** the tester of the clients (a model).

**How it showed.** One follower was paused. A `Finalize` over HTTP met a cut of 4 s, and its repeat was refused with "replica 3 is down". The follower then went on, and the zone was finalized, though nobody called again. That cannot be undone.

**Cause.** The guard against late copies looks at a call as it arrives. A copy that arrives before the answer is meant to join the open call. `Finalize` waits for its survey of the replicas outside the leader, where nothing joined it. So each copy had a survey of its own, and one outlived the other's refusal.

**Fix.** `ReleaseCheck` joins a caller's copies with `OpenCalls`. They join before the dry run, since a copy that joined after it could still miss the refusal. `SetSite` is the only other call that waits outside the leader, and it waits only after it is logged.

**Test.** `ReleaseCheckTest`, which failed without the join.

**Cost.** None that we know of.

**Left.** `custody finalize` checks the replicas itself before it calls. A second run that fails that check has sent no repeat, so a first run's unanswered call may still take effect, as its error says.

**Its tester.** No tester has tried it yet.
