# big-worker-lists-its-jobs-for-ever

**How it showed.** One worker ran 540,000 jobs, and the zone's leader was killed. A minute later the zone counted 397,979 as running, and none of 20 new jobs had paid.

**Cause.** Two faults met. The worker listed its jobs in one message, cut at 15 MiB. That was meant to be safe, since the leader starts the missing ones again.
But the leader starts only as many as its flow control allows. It then saw that the counts still differed, asked for the list again, and lost its progress.

**Fix.** Both are mended.

- A list comes in pages of 256 KiB, so no message grows with the number of jobs. A worker with over 2,000 jobs opens its stream with a count, and the leader's request for the list says that it takes pages. A leader of 0.3.1 does not say so, and gets one message as before.
- The leader asks again only for a difference that its deferred Starts do not explain. Workers that follow the older protocol, and send what fits, therefore settle too. Nor does it ask twice while its first request is on its way.

**Turned down.** Adopting each page as it arrives. A job that was stopped between its page and the last would never get its Stop, since only a worker that is ready is told. So the leader gathers the pages, up to a bound.

**What remains.** The leader still visits every job in one turn of its loop once the list is whole.

**Test.** `WorkerPoolTest.aLongListOfJobsReachesANewLeaderInPages` and `WorkerLinkTest`. Both failed before the fix.
