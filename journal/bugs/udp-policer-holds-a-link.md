# udp-policer-holds-a-link

**Found by** the tester of links (a model), as a lead, and shown by its fixer. **It is open.**

UDP between two zones was policed to 64 kbit/s, and TCP had no limit. A sealed job with a state of 1 MB had not arrived after 100 s. The link stayed on QUIC, at its least pace and with 72% loss.

**Cause.** Sites turn to gRPC only when UDP is silent. Here some datagrams of every size get through, so the link looks narrow and alive. Such a move ends slowly, or by its reclaim. Blocking UDP altogether cures it.

**Not tried.** A rule that leaves UDP at a low pace and high loss would also leave it on a link that really loses 70%, where TCP carries nothing. A fix must try gRPC beside QUIC, and keep the faster.

**Test.** `CarriersTest.aStreamLeavesUdpThatIsPolicedToATrickle`, marked as a known bug.
