# federation-file-read-only-once

**Found by** the second tester of clients and connectors (a model), from a lead of the first, and apart by the second tester of the operator's tools. Rank 2.

**How it showed.** After `keys rotate-tls sink`, the new federation file was put in place with mode 600, and made readable 2 s later. The worker never read it, and stopped paying once the sink's replicas had restarted.

**Cause.** `FederationWatch` noted the file's time before it read the file, and `chmod` leaves that time alone.

**Fix.** It tries again until it has had a good read, and logs each complaint once. It [no longer goes by the time](federation-file-keeps-its-time.md).

**Test.** `FederationWatchTest`, which failed before the fix.

**Cost.** None.

**The tester of the fix** read it and found nothing, but had no time to run it.
