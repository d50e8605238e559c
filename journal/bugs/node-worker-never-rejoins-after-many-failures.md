# node-worker-never-rejoins-after-many-failures

**Found by** the tester of clients (a model), on real processes.

**How it showed.** With 17,000 failed jobs, the worker's first message to a new leader had 18 MB. Every stream was ended, so the zone had no worker.

**Cause.** Every complete inventory was one message.

**Fix.** It lists 1,000 jobs in a message, and sends pages when the zone takes them. It lists them unasked only if they fit in one.

**Test.** `worker.test.js` fails 5,000 jobs, and asks with and without pages.

**Cost.** One more round trip on a new stream, above 1,000 jobs. A zone of 0.3.1 takes no pages, and orders the other jobs to start again, which the worker ignores.

No tester has tried it yet.
