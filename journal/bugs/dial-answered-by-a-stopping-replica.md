# dial-answered-by-a-stopping-replica

**Found by** `RollingUpgradeIT` on two cores, with its processes' logs kept. That was on the unreleased work in d0b71365, and 0.4.0 has the same code.

**How it showed.** A follower of the sink was restarted, and took the lead a second later. Three workers reached it within 0.1 s. The fourth took 3.2 s, so its payments were over 2 s late.

**Cause.** A replica that stops closes its connections, and then its socket. A dialer that sees the close dials again at once. If the old process answers that hello, the new one can never finish the handshake. The dialer repeats its reply until the dial's 10 s are over.

We have no trace of the packets, so this is inferred from the logs. That worker was the only one to see the close before the replica logged `Stopped`. It connected 8.3 s after the close, which is when gRPC is allowed. It connected again 10.2 s after the close, which is when a dial is replaced.

**Fix.** After a connection to a replica has closed, `QuicPeer` does not dial that replica for 0.4 s. No process restarts that fast.

**Test.** `SharedConnectionTest.aReplicaThatHasHungUpIsDialledAgainOnlyAfterAPause` fails without the pause.

**Cost.** A worker whose certificate is renewed reconnects to the sink half a second later.

**Still open.** A replica that is killed in the middle of a handshake leaves the same wait. So does one that needs over 0.4 s to close its socket.

| Turned down | Why |
| --- | --- |
| The listener ignores hellos before it closes its connections | It would not help while a replica of 0.3.1 stops, as in an upgrade |
| A shorter life for a dial that has been answered | Processes that start together can need 8 s for a handshake |
| An answered dial repeats its hello too, and starts again if another process answers | This would also cover a kill, and is the better rule. It was too large a change for the last hour before a release |

**Its tester.** The tester of the record (a model) made one run with lost handshakes, dark connections and restarts. It found no bug here, but its bound was 30 s.
