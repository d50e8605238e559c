# busy-zones-copy-their-advances

**Found by** running `bad-day` on 20 cores after the first fixes of [K20](K20.md). Rank 1, as K20 is. 0.3.0 has it too.

**How it showed.** The run had 25,923 violations and a longest stall of 108 s. Every core was busy, so it looked like plain overload. But the three busiest zones waited 50 to 145 s for the sink, while others waited 2 s.
A trace of z02 showed why: of 22.5 MB that it had sent to the sink, it had given up 21.0 MB as lost, and 13 MB of copies stood in its link's queue.

**Causes.** There were three, and each fed the others.

| Cause | Fix |
| --- | --- |
| A late call is given up once a small fence is answered. Over QUIC the fence overtakes every call that is still queued, so any queue of over 12 s had all its calls copied, behind themselves | The fence leaves only once the far end has all that was sent before it (`LeaderStream.afterDelivery`) |
| A leader that hears nothing for 1.5 s gives up its calls to the sink, so as to relay them. On a starved machine that happens often. Each time the sink was heard again, all were sent again on the link that still held them | Copies wait until the abandoned calls have arrived. Answers to those still count, so most copies are never made |
| A sender could make up for only 2 ms of lateness. One that waited 80 ms for a core sent two datagrams at each waking: a fifth of its share. So sixty backlogs never ended, and the pace never rose, since nobody used it | A sender that wakes late may send what it missed, up to 16 KiB |

The first is the mistake of [payments-never-recover-from-a-cut](payments-never-recover-from-a-cut.md), which was fixed for workers and not looked for in zones.

**Tests.** `ChannelTest.noFenceOvertakesACallThatTheCarrierStillHolds`, `OutboxTest.noCopyQueuesBehindItsOriginalHoweverOftenTheSiteFallsSilent`, `CarriersTest.whatIsSentAfterDeliveryDoesNotOvertakeABigMessage` and `RecoveryTest.sendersThatWaitForACoreStillGetTheirShare` each fail with their fix taken out.
The last has the trace's figures: a share of 1.75 Mbit/s, of which 0.25 is used. [K20](K20.md#on-real-processes) has the drills.

**What failed.** The first fixes of K20 were made from a simulation, in which stalls delayed readers and never senders' timers, and nothing ran above the link. They were right, but they were not what stalled the drill. We should have traced it first.

**Turned down.** Ageing the calls by the oldest message in the link's queue needs three threads' clocks to agree on when a call was sent. Holding copies only while the link is "not ready" leaves 256 KiB to be copied for ever on a slow one.

**Cost.** A call that really was lost goes again only after whatever was queued with it. A late sender's burst can delay a small message by 16 KiB's time on a narrow link. Calls through a relay were [fixed later](copies-behind-their-originals.md).

**The tester of the fix** (a model) tried slow links, one-way cuts, a slow relay and a killed leader, with 3,000 moves each and no delay on the links. All settled. It found [an older bug of relays](relays-late-reply-hangs-moves.md).
