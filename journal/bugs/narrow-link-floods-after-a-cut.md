# narrow-link-floods-after-a-cut

**Open.** **Found by** the tester of the core (a model), on real processes.

**How it showed.** Three zones reached three shards over one link of 2 Mbit/s, with a round trip of 340 ms and a queue of 1 s, and used half of it. After a cut of 10 s, some moves were unanswered for 36 s more.

**The trace.** We counted what all the processes sent, in both directions, in kbit/s.

| | Before the cut | 10 s after the heal | 30 s after it |
| --- | --- | --- | --- |
| Messages | 570 to 620 | 730 | 730 |
| Their shards, with parity, repeats and headers | 1,500 to 1,600 | 8,000 | 3,200 |
| Probes and reports | 50 | 590 | 200 |
| TCP, mostly for trials of gRPC | 0 | 800 | 1,500 |

So callers send few copies. The carrier sends seven shards a message in place of two, and each stream that then lags adds a trial of at least 64 KiB.
By reading, small messages ignore the pace and get more parity beside a backlog, while those that are late wait for a pace that the overflow has cut to almost nothing.

**What failed.** We let one late message go unpaced with each new one. In 15 simulated runs the slowest message took 18 to 29 s with that, and 18 to 28 without.

**What is left to try.** Send no extra parity on a link that is known to overflow, and begin no trial until a cut's backlog has had time to cross. A whole cure needs congestion control for small messages, shared among the processes of a site.

**Test.** `RecoveryTest.aNarrowLinkIsNotOverfilledLongAfterAShortCut` showed the flood, and not the stall, since it has no trials.

**Since 0.5.0** that test passes, on eight seeds, and has lost its mark. The new pace learns no parity from samples that met a queue.

**On real processes it is still there,** with [one pace for the uplink](../one-clock.md). A drill made 15 moves a second among three zones, through such a link to three shards, with the proxy's queue raised to 1 s. It ran once, on four busy cores.
After a cut of 10 s, the longest stall was 26 s, and the slowest move took 35 s in all. Promise 4 allows 30 s after the heal. Three streams won trials of gRPC in that time, so the trials still add to the load. One pace for a process cannot slow the small messages of nine.

## In 0.6.0

Two changes halve the stall.

- A small message that is already late, and is one of many, goes with no parity. Its copy had doubled the backlog.
- After a cut, a link is not judged to lag for as long again, up to 10 s. So no speed test takes the link from the backlog. That respite comes at most once a minute, or a path that kept falling silent would never be left.

| Longest stall after the heal, s | Before | After |
| --- | --- | --- |
| Simulated, a cut of 10 s | 9 to 13 | 5 to 9 |
| Simulated, a cut of 30 s | 23 to 32 | 16 to 20 |
| The drill above with the proxy's usual queue of 50 ms, once each | 19.6 | 10.1 |

The simulated figures are of three seeds, two queues and two sizes of message, and of a first form that also dropped the parity of lone messages. In the drill three streams left UDP before, and none after.

**Test.** `RecoveryTest.aCutsBacklogCrossesANarrowLinkWithoutCopiesOrSpeedTests` failed before.

**What failed.** With no parity for any late message, a quiet link that loses in bursts missed its bound (`norOnAQuietLink`). Also leaving it out of fresh messages, while the path met a long queue, gained a second at most.

**Still open.** Every process begins at its first rate after a cut, so the link is still offered several times what it carries. The stall grows with the cut.
