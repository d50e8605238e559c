# lost-handshake

**Found by** the fixer of links (a model), in traces of packets, while looking for why [a change to detours](udp-policer-holds-a-link.md) had made a test stall.

**How it showed.** TCP was cut, two of three replicas were down, and UDP went from blocked to policed. At 128 kbit/s the stream took 2 to 25 s to return. At 64 kbit/s it had not returned after 30 s in three runs of five. No answer was wrong.

**Cause.** A dial sends its first two packets again four times a second, to find the end of a cut. That has two costs.

1. Each dial takes 77 kbit/s, also after it has been answered. So three overfill such a policer, which then drops the rest of the one handshake that could succeed.
2. A repeat has its original's packet number, so quiche takes the dial's whole age for the round trip (`rtt.rs`, at be47c501), and would send a lost certificate again only after three times that. The dial is replaced first, after up to 10 s.

Netty adds a third. It looks for the end of a handshake only when a packet arrives (`QuicheQuicChannel.processReceived`). If the far end's last one is lost, quiche repeats it after our `maxAckDelay` of 6 s.

So on any link, one lost packet can make a dial up to 10 s longer, and gRPC steps in if it can. It takes a trickle, and no TCP, for that to happen again and again. By reading, the repeats thin out after 100 s, so that even this ends.

**What failed in 0.3.1.** A dial repeated only the hello itself, and once it was answered, only its reply. That passed the test, and at 128 kbit/s the stream returned within 2 s in five runs of five. At 64 kbit/s three of five still stalled.
It would also stop repeating half of a hello that took two packets, so it was not kept. A whole fix must find the end of a cut with less than a full packet, or more seldom, which every heal would pay for.

**Fix, in 0.4.1,** taken from the unreleased work in d0b71365.

- A dial repeats whatever is unanswered: its hello, and once that is answered, its reply. It sends one packet at a time, in rotation, since a policer passes only the first of several.
- A hello is repeated twice a second, so a dial takes about 25 kbit/s. A reply is repeated four times a second.
- A dial's 10 s begin again when its hello is answered.
- The far end probes as soon as its handshake is done, and repeats that for a second. Any such packet tells Netty that the handshake is over.

If only half of a long hello arrives, QUIC sends the other half again under the far end's id. That counts as the reply, and is repeated. This is by reading: today's hello is one packet.

**Cost.** Where two processes have no connection, they find the end of a cut 125 ms later on average. A connection outlasts a cut of 100 s, and its probes are unchanged.

**Tests.** In `SharedConnectionTest`, `aDialThatHasWaitedOutACutRepeatsItsCertificateIfThatIsLost` and `aReplicaSpeaksAgainIfTheEndOfItsHandshakeIsLost` both failed without the fix. The first also bounds a dial's hellos.

On that unreleased build we ran the trickle of 64 kbit/s eight times, with TCP cut and two replicas down. The stream opened within about 5 s of the cut's end in seven runs, and after about 12 s in one. That depends on chance, so it is not a test.

**Its tester.** The tester of the record (a model) made one run with lost handshakes, dark connections and restarts. It found no bug here, but its bound was 30 s.
