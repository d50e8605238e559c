# node-worker-keeps-old-certificate

**Found by** the tester of clients (a model). Rank 3.

**How it showed.** In a zone with the Node worker, `keys rotate-tls` and then `keys revoke-old-tls` gave up, and asked for new files that the worker already had.

**Cause.** The worker read its certificate only as it dialled, and a healthy stream never ends. The protocol's page asked for no more, so any worker written from it would do the same.

**Fix.** It ends a stream once `tls.crt` has changed, and the page says so. The refusal now also says to restart a worker that has the files.

**Test.** The last case of `leader-stream.test.js` failed before the fix.

**The tester of the fix** (a model) copied `tls.crt` ten seconds before `tls.key`. The worker dropped its healthy streams, could not dial, and paid nothing meanwhile. It now waits until the two match, which the test also failed without.

**Cost.** Each stream reads one small file twice a second.
