# K26

**Found by** a reader of the project's own records (a model), in [separate-machines.md](../separate-machines.md#200-zones-did-not-start) and [overload.md](../overload.md#what-is-still-wrong). **Partly open.** It has three parts.

## 200 zones that start at once never became ready

We could not run that again: it took 15 machines. One cause was found in the small and fixed. **Whether it was the only one is not known.**

**Not parity, as far as we can tell.** In `Wan`, 60 or 100 processes pinged each other 199 times a second, through intakes that took a fifth of their usual 1,200 to 3,000 packets a second for the first 20 s, and stalled at random. They always recovered within 20 s, before and after the fix below.

**Reproduced small.** One listener got an eighth of a core, about a process's share in that run, and 600 dialers in another process began at once. After 80 s only 28 streams were on QUIC, and there had been 2,450 TCP dials. The real run had also fallen back to gRPC.

**Cause.** Hellos, their repeats and the packets that end a handshake stood in one line of 4,096. A dial needs two turns in it, and is given up after 10 s. So the listener spent its time on handshakes whose dialers had left, and each of those dialled again, over both carriers.

**Fix.** Hellos wait apart, for at most 2 s, and one is taken for each sixteen other packets (`Inbox`). Two tests in `InboxTest` fail without that.

After 60 s, 414 streams were open before the fix, and 20 were on QUIC. With it, 559 were open and 254 on QUIC, or 598 and 356 with its first form, which took half a hello at a turn. Each is one run, on a busy machine.

gRPC's handshakes still take much of such a process's time, since a dial that is unanswered for 2 or 8 s is taken for blocked UDP.

**Cost.** Beyond about 500 dials at one instant, the oldest wait for their repeat.

## Parity kept an overfilled link full

With 150 quiet senders on one link, an overflow taught each a loss, and the parity for it kept the link full. Messages were late by a round trip, and none stalled.

**Cause.** Loss was learned from any sample that had one report with no queue. A quiet sender's sample spans seconds, so nearly all had one.

**Fix.** Small messages that had a queue just before or after them are left out of the sample, whether they arrived or not (`Pace`).

| Offered to a link of 16 Mbit/s, simulated | Before | After |
| --- | --- | --- |
| 150 senders, a queue of 20 ms | 17.4 | 14.6 |
| 150 senders, a queue of 50 ms | 19.5 | 14.2 |
| 40 senders: failures of `anOverflowDoesNotFeedItself` on the seeds 1 to 6 | 4 | 0 |

**Test.** `CodedLinkTest.norDoesOneAmongVeryManyQuietSenders`. Its first form could never pass: it allowed 1% to be late, and sent 2% at one instant, which needed 150 ms of the link. It now allows for those.

**What failed.** Forgetting losses, or halving them, at each loss behind a queue. Counting what arrived beside a queue, and not what was lost. Both do a little better here, but take the parity from links with jitter: on one that loses 8%, they learned 0% and 1.4%.

**Cost.** With jitter a link's loss is learned from fewer packets. At 50 ms of jitter and 3% loss in bursts, about 0.9% of a quiet link's messages need a second trip, where 0.3% did.

**A second cause, fixed in 0.4.1.** With 200 senders on a queue of 50 ms, 16.6 Mbit/s were still offered. We had thought that they kept too high a loss. A trace showed about 2%, but many believed that it came in bursts, which takes more parity. One overflow that takes both copies of a message is enough to teach that.
The share that is lost already leaves out the worst second, which may never recur. Now the length of a burst does too, where queues cause most losses (`LossModel`). `norOneThatNeverLetsUp` failed without that.

| Mbit/s offered to a link of 16, on the seeds 1 to 6 | Before | After |
| --- | --- | --- |
| 200 senders, a queue of 50 ms | 12.1 to 17.5 | 11.2 to 13.8 |
| 150 senders, a queue of 50 ms | 14.2 to 16.5 | 10.7 to 12.5 |
| 150 senders, a queue of 20 ms | 12.3 to 16.5 | 13.0 to 16.4 |

So a very short queue, which senders seldom notice, can still be kept full. About 2% of messages are late there, as many as on a link that is not full. `CodedLinkTest.norOnAVeryShortQueue…` is marked as a known bug.

**What failed.** Capping the share by all that was lately lost did not help. Leaving out the worst second on every link made quiet links with real bursts late on two seeds of four. With the narrower rule those pass on all six. Busy links with bursts miss their test's bound on the seeds 3, 5 and 6; before, they met it on 2 to 4, and we tried no others. So the fix may cost them a little.

## Overload is refused only after seconds

**Open, and no fix was tried.** In the recorded floods the median refusal takes 2 ms, since the Java client makes it, and p99 is 0.8 to 2.5 s. Those are the calls that reached a leader which had a core for under a third of the time. Nothing is lost, and no process ends.
`lab/benchmarks/overload 0-2 3 10 20` is that flood. It needs speed work. `SpeedDrills.aFloodIsRefusedAtOnce` is marked as a known bug, and is run by name.
**Open in 0.3.1.** Senders that never see a moment without a queue learn nothing, and keep the parity that they have. With 200 of them on a queue of 50 ms, 16.6 Mbit/s are offered and 3% more messages are late. It is also so with 150 on one seed in three. `norOneThatNeverLetsUp` showed it.

It passes with the [congestion rule of 0.4.0](../filling-the-link.md), and is now a plain test. Loss is learned from each report that has no delay on either side of it, and no longer from samples of several seconds. We did not isolate which part of that change cures it.

**The very short queue, fixed in 0.5.0.** One overflow that takes all copies of one message was enough to teach a quiet process bursts. It now forgets bursts that rest on one or two gaps, when it loses a message behind a queue that no backlog explains.
With 150 senders and a queue of 20 ms, the seeds 1 to 12 offered 10.7 to 16.4 Mbit/s without that, and 10.0 to 12.7 with it. `norDoesOneAmongVeryManyQuietSenders` failed without it.
**Cost.** On a link with 3% loss in bursts and 20 ms of jitter, about 0.3% of small messages need a second trip, where 0.1% did. With 50 ms of jitter it is 1.3%, where it was 0.6.

## Overload is refused only after seconds

**Partly fixed.** Accepted moves now [take about a second](../overload.md#counting-moves-until-they-are-answered), but for the first ones. The slow refusals remain. In the recorded floods the median refusal takes 2 ms, since the Java client makes it, and p99 is 0.8 to 2.5 s. Those are the calls that reached a leader which had a core for under a third of the time. Nothing is lost, and no process ends.
`lab/benchmarks/overload 0-2 3 10 20` is that flood. No test shows it, since in simulated time a leader never waits for a core.

A refusal says that the move changed nothing, and a call may be the repeat of one that is sealed. So only the thread that owns the state can refuse it. Sockets' threads could end the stream without that claim, but its caller would then send all its calls again.

## In 0.5.0

**200 zones now start, but slowly.** We repeated the trial once at d2713013, with 800 processes on 15 machines of 8 cores, real round trips and 1% loss. The machines were nearly full, and UDP threads took over 3 cores on each.
After 150 s one zone still heard none of the others, and the drill gave up. By 198 s every site was well. A second drill then created 200,000 jobs and made 30,000 moves in a minute, with a p99 of 1,399 ms and no other promise broken.
We did not isolate which change helped. One is that [a starved replica waits longer](../patient-links.md) before it dials again.

**The slow refusals remain.** In a flood on cold code their p99 was 966 ms, and the slowest took 1.4 s.
