# a-worker-waits-longer-than-its-zone

**Found by** the tester of packets and restarts (a model), on real processes of the unreleased work in d0b71365. Releases 0.3.1 and 0.4.0 have it too.

**How it showed.** A live worker's connection to its zone went dark several times in a row. The zone dropped the worker, and its jobs restarted. Nothing was paid twice.

**Cause.** A stream takes a silence for a false alarm if the same leader ends it. It then waits that much longer the next time: 1 s, then 2, then 3, and up to 5. The zone waits only 3 s.

**Fix.** Each stream's owner bounds that extra wait. A worker's stream to its zone may wait 1 s more, so it dials again within 2 s. Other streams keep their 4 s, which prevents [a storm of handshakes](../transport.md#the-redial-storm) between sites.

**Cost.** A starved worker may dial its zone more often. The worker does not know the zone's setting. If `worker_timeout_ms` is lowered, `suspect_after_ms` must be lowered too.

**Test.** `HeartbeatsTest.aStreamThatKeepsGoingDarkWaitsNoLongerThanItsOwnerAllows` failed while the bound was ignored. The fix was not tried with a dark connection between real processes.

**Its tester.** The tester of the record (a model) made one run with lost handshakes, dark connections and restarts. It found no bug here, but its bound was 30 s.
