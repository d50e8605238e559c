# udp-policer-holds-a-link

**Found by** the tester of links (a model), as a lead, and shown by its first fixer.

UDP between two zones was policed to 64 kbit/s, and TCP had no limit. A sealed job with a state of 1 MB had not arrived after 100 s. The link stayed on QUIC, at its least pace and with 72% loss.

**Cause.** Sites turned to gRPC only when UDP was silent. Here some datagrams of every size get through, so the link looks narrow and alive.

**Fix.** gRPC is tried beside QUIC, and taken only if it proves much faster.

1. A direction **lags** if what was under way 5 s ago still is, and it has carried under 2 Mbit/s (`Lag`). Time in a cut, or spent waiting for a reader, does not count.
2. The stream then has the same replica echo, over gRPC, what QUIC would carry in 8 s. That must take under 4 s and twelve round trips (`Gauge`). Trials that fail are repeated after 10 s, and then ever more seldom.
3. If gRPC wins, the stream uses it for 30 s, and four times as long at each repeat, up to 10 minutes (`Detour`). It returns at once if gRPC is silent for 5 s.

The QUIC connection is closed at step 3. Otherwise its dead backlog would keep the policer full, and the answers to the far end's own calls would wait behind it.

**Tests.** `CarriersTest.aStreamLeavesUdpThatIsPolicedToATrickle` and `soDoesOneWhoseRepliesAre` fail without the fix. Two more there, two in `RecoveryTest`, and `DetourTest` show when it must not happen, or must end.

On real processes with nftables, six moves of 1 MB, three each way, were done after 12 s, or 16 s with a round trip of 340 ms, or 9 s at 800 kbit/s. With no policer they took 4 s. A link of 1 Mbit/s that TCP shared stayed on QUIC.

**Turned down.** Leaving UDP at a low pace and high loss would also leave it on a link that really loses 70%, where TCP carries nothing, and would miss a shaper, which loses nothing.
Switching on suspicion and switching back restarts every message under way, on exactly the links that can least afford it. Detours of one length would never let a message cross that needs longer than that.

**Cost.** A trial takes part of a link that really is narrow, for 4 s. A link stays on gRPC for up to 10 minutes after its policer has gone. Each return to a policed link stalls big messages for about 6 s.
A policer of over 2 Mbit/s is still taken for a narrow link, on which the biggest state needs about 20 s. A replica of 0.3.0 answers no trial, so links to it stay on QUIC.
