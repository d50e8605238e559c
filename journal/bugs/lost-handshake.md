# lost-handshake

**Found by** the fixer of links (a model), in traces of packets, while looking for why [a change to detours](udp-policer-holds-a-link.md) had made a test stall.

**How it showed.** TCP was cut, two of three replicas were down, and UDP went from blocked to policed. At 128 kbit/s the stream took 2 to 25 s to return. At 64 kbit/s it had not returned after 30 s in three runs of five. No answer was wrong.

**Cause.** A dial sends its first two packets again four times a second, to find the end of a cut. That has two costs.

1. Each dial takes 77 kbit/s, also after it has been answered. So three overfill such a policer, which then drops the rest of the one handshake that could succeed.
2. A repeat has its original's packet number, so quiche takes the dial's whole age for the round trip (`rtt.rs`, at be47c501), and would send a lost certificate again only after three times that. The dial is replaced first, after up to 10 s.

Netty adds a third. It looks for the end of a handshake only when a packet arrives (`QuicheQuicChannel.processReceived`). If the far end's last one is lost, quiche repeats it after our `maxAckDelay` of 6 s.

So on any link, one lost packet can make a dial up to 10 s longer, and gRPC steps in if it can. It takes a trickle, and no TCP, for that to happen again and again. By reading, the repeats thin out after 100 s, so that even this ends.

**It is open.** `SharedConnectionTest.aDialThatHasWaitedOutACutRepeatsItsCertificateIfThatIsLost` shows the second cost, and is marked as a known bug.

**What failed.** A dial repeated only the hello itself, and once it was answered, only its reply. That passed the test, and at 128 kbit/s the stream returned within 2 s in five runs of five. At 64 kbit/s three of five still stalled.
It would also stop repeating half of a hello that took two packets, so it was not kept. A whole fix must find the end of a cut with less than a full packet, or more seldom, which every heal would pay for.
