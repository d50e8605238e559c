# Second worker death

A worker dies, and then its replacement, while that replays slow steps. Sound jobs restart one every 1.5 s, so 60 needed 94 s.

The tester of the core (a model) saw it in two runs of two. `Trials` treats each job as a suspect.

**Fix.** A lone trial that is still under way after 1.5 s gives its place to two. So 60 slow jobs have all started after six such rounds. Quick trials still go one at a time.

That alone would have made a third death worse: every job on trial would have become a last suspect, and those replay strictly in turn. So a death amid more than eight lone trials accuses none of them, and an eighth as many, but at least eight, then overlap.

**Cost.** A fatal job among many slow ones ends one more worker, or up to three more among 4,096, before it is held.

**Tests.** `StalledJobsTest.soundJobsWithSlowReplaysDoNotRestartOneByOne` failed before the fix, with two deaths and with three. `aJobThatEndsItsWorkerIsFoundAmongManySlowOnes` shows that the right job is still held.
