# Needless handover

**How it showed.** A replica of the sink was killed, restarted, and won an election 1.7 s later. No caller reached it for 3.6 s, so it gave up the lead. That [stopped a script's set-up](scripts-expect-a-leader-to-stay.md) in one run of four.

**Cause.** The handover was right, and the callers were slow. They held QUIC connections to the killed process. UDP has no reset, so the new process looked like a slow one, which `QuicPeer` spares a handshake for 8 s after a second of silence. Until then callers had only gRPC to fall back on.

**Fix.** `RestartNotices`. A listener begins its connections' ids with a random tag of two bytes, and answers a packet that has another tag with nine bytes. A dialer that has had such a notice dials as soon as its connection is silent.

| Option | Why not |
| --- | --- |
| A longer grace for a new leader | The leader would stay, and nothing would be paid for as long as before |
| Dial whenever a follower names a silent replica | A slow leader is named too, and handshakes are what [overloaded leaders](../connections.md) |
| QUIC's own stateless reset | It ends a connection, so its token needs a secret that outlasts the process. Netty's server drops such packets without sending one. A notice ends nothing, so it needs no secret |

**What is left.** A connection that the killed process had dialled leads to a port that is gone, so no notice comes. The sink dials no zone, and a zone's new leader dials its peers itself.

**Test.** `SharedConnectionTest.itSaysSoAndIsNotTakenForASlowOne`. Without notices it saw no dial in 6 s.
