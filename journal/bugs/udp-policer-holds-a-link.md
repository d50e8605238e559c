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

## What the tester of the fix found: healed-link-leaves-udp

**Found by** the second tester of links (a model). A link was narrow for UDP and TCP alike, and healed during a trial. In about one heal of three it then went to gRPC for 30 s, and for 120 s the next time.
At 250 ms and 3% loss, the p99 of small moves rose from 448 to 860 ms in one run. No answer was wrong.

**Cause.** The race was unfair. TCP began afresh on the healed link, while `Pace` held QUIC's low rate for up to 10 s and `Lag` kept its verdict for up to 5 s.

**It was open in 0.4.0.** `CarriersTest.aLinkThatHealsDuringATrialStaysOnUdp` healed the link as the trial dialled, and was marked as a known bug. It failed as expected in 36 runs of 36: on two cores, on a loaded machine, and eight at once on one core. It would pass if the trial timed out after its dial. The tester's script shows it in 5 runs of 7.
That test needed the race to go one way in real time, so `RecoveryTest.aLinkThatHealsAsATrialBeginsHasStoppedLaggingByItsEnd` has replaced it, in simulated time.

**What failed.** A first win only replaced the QUIC connection, so that both directions started again at full pace, and a detour took a second win within a minute. That made the bug rarer: the next tester (a model) met it at the sixth heal of a run.
But `CarriersTest.itReturnsToThatTrickleIfTcpThenFails` then failed in 3 runs of 16, with no stream for 30 s after TCP was cut. Without the change it passed 24 of 24, in 15 or 16 s each. A stall is worse than a slow link, so the change was undone.
Traces of two such failures show why. The change made a stream dial while the repeats of its dials to two dead replicas kept the policer full, and [such a dial can starve](lost-handshake.md). So it must wait for that bug's fix.

**Turned down.** Two wins against the same connection: its pace may still be low at the second, 10 s later.

### The fix

When gRPC wins, QUIC gets the same fresh start, on the connection that it has. Both ends forget their pace, which a count in each report tells the far end to do. `Lag` forgets its verdict, and gives a new one after 2 s. The stream leaves only if the link lags again within 15 s, at under twice its old rate. That also holds for a stream that was replaced during the trial.

**Tests.** `RecoveryTest.aLinkThatHealsAsATrialBeginsNeverLagsAfterIt` replaces the known bug, and fails in all four cases if the pace is kept. `oneThatIsStillNarrowSoonLagsAsBadly` and `DetourTest` show the rest of the rule.

**Cost.** A policed link reaches gRPC 2 s later, and is sent one more first flight. A peer of 0.4.0 keeps its pace, so its direction can still cause a needless detour.

**Its tester.** A tester (a model) saw a state of 0.9 MB cross in 5 to 14 s with policers of 16, 24 and 64 kbit/s, but tried no heal during a trial.

**Not changed.** At a round trip of 340 ms a trial is allowed 8 s, so where only one direction is narrow gRPC need hardly be faster to win. It must still carry what QUIC would in that time, handshake included, so the stream loses nothing. A stricter trial could leave it behind a policer.
