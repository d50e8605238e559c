# sending-starves-reading

**Found by** a model, after an evacuation in which verdicts and the sink's answers were both about 350 ms late. No answer was wrong. That this was the cause there is a guess.

**How it showed.** `CarrierBenchmark` ran with an uplink of 2 Gbit/s, 1,300 small messages a second and only the first compiler, so that the sender's UDP thread could not keep up. Every answer was then over a second late.

**Cause.** A thread that is saturated by sending hardly read, for two reasons.

- Netty runs plain tasks for up to a second before it looks at its sockets. Each new message queued another turn of sending.
- `Inbox` handed on only 16 packets for each turn of the loop, however long that turn had been.

**Fix.** A link that has more to send takes its next turn only after the sockets were read. Packets that had to wait get as much time as the other work took, up to 20 ms.

| One run each, on 20 cores | Mbit/s | Small messages over the round trip of 10 ms, p50 and p99 |
| --- | --- | --- |
| Before | 258 | 1,450 and 3,579 ms |
| Both changes, with turns of up to 5 ms | 390 | 322 and 650 |
| **Up to 20 ms** | 422 | 232 and 495 |

A sender that keeps up is unchanged, at 86% of a gigabit.

**Test.** `InboxTest.packetsThatHaveWaitedGetAsMuchTimeAsTheOtherWorkTook` fails without the second change. Only the benchmark shows the first.

**Left.** Such a thread still delays answers by 230 ms. The pace does not fall when its own thread is the limit, so each turn of sending stays long.
