# Patient links

**Problem.** After [two](short-of-cpu.md) [rounds](starved-leaders.md), `bad-day` still collapsed on 20 cores. The zones' UDP threads took 2.7 cores for 100 moves a second, and we did not know what they carried.

**Result.** They carried mostly probes, questions and dials that lateness had caused. A first form of the rule below about halved the probes. **The product still collapses on 20 cores, and showed no gain there,** since [restarts need more CPU than there is](#what-stands-in-the-way). On 32 cores it stalled for 18.8 s, where the floor is 15. Every figure is from one run.

## What the links carried

We put counters in the links, and ran the first 112 s of `bad-day --seed 8817` at full size, held to 20 cores after its set-up. Answers and stalls were not checked. [This patch](patches/count-the-links-work.patch) to 473059e2 has the counters and the first form of the rule.
The figures are for all zones' replicas, a second. "Calm" is the 20 s before the first fault, and "in the faults" is seconds 40 to 100.

| | Calm | In the faults | With the first form of the rule |
| --- | --- | --- | --- |
| **Useful:** envelopes and other calls to peers | 442 | 128 | 176 |
| **Useful:** advances to the sink | 399 | 28 | 42 |
| Probes on silent connections | 0 | 3,139 | 1,537 |
| Turns of the timer that sends them | 18 | 4,438 | 2,023 |
| Repeated packets of handshakes | 3 | 442 | 106 |
| QUIC dials | 4 | 120 | 90 |
| Of those, beside a connection that was only silent | 0 | 52 | 13 |
| Dials over gRPC, since UDP seemed blocked | 0 | 83 | 17 |
| Streams replaced by another to the same leader | 0 | 11 | Under 2 |
| Questions to followers about their leader | 6 | 304 | 262 |
| Fences, which ask whether a late call was lost | 21 | 105 | 135 |
| Pings | 297 | 262 | 311 |

**The loop.** A starved replica hears every answer late, and takes that for a cut. It probes its peers, asks their followers who leads, and dials again over both carriers. All of that lands on threads that are as starved as its own.

## The rule

A replica already measures its slowdown: how many seconds it needs to get one of CPU. Once that has been over 4 for some seconds, `Patience` lengthens each wait of its links, by up to 2.5 times at a slowdown of 5.5. From there it also makes no connection that only prepares for an election.

| | Before | The first form |
| --- | --- | --- |
| Requested moves done in 112 s, of about 50,000 | 29,261 | 33,021 |
| Their handoff p50, p99 | 16.0 s, 79 s | 8.8 s, 54 s |
| A restarted replica rejoins: median, most | 7.8 s, 35 s | 4.7 s, 31 s |
| Zones' UDP threads | 278 s of CPU | 264 |
| The cores waited for their host | 23 s | 5 |

Two runs of one scenario have differed by more than this, so the counts are better evidence than the times.

The first form lengthened waits up to fivefold, and left the time before a stream is suspect alone. **The product differs from it in three ways,** which we did not measure singly.

- It stops at 2.5 times, so that a dial which a restart has caught is still replaced within promise 4.
- It also suspects a stream later, and halves the questions to followers.
- It leaves out a slower redial of dead siblings. That took those dials from 24 a second to 9, which is about 0.02 cores by estimate.

**Cost.** A starved replica notices a dead leader up to a second later, and must then shake hands with its successor. Workers and clients measure no slowdown, and are unchanged.

**Test.** `StarvedLinksTest` plays late answers on a simulated clock, and the planted bug starved-links-hurry fails it. It covers when a stream is suspect and the spare connections. The waits in `QuicPeer` have no test of their own.

## Handovers

In the two runs leaders handed over 15 times, each for its own stall. Each leader's slowdown was at the limit of 20, and its heir's was 3 to 8, on the same cores. The kernel favours a thread with little work, so an idle follower understates a shortage.
A stall had to last 10 s only if the follower's slowdown was over 8. Now the geometric mean of the two counts too. A new case in `IllLeaderTest` failed without that. None of the 15 had a sync that was overdue.

## At full size

These are the only runs of the product's rule, at 27854d87. They had no control. We had wanted six on 32 cores, and three on 20.

| `bad-day` | Longest stall | Handoff p50, p99 | Handovers | Rejoining: median, most | The cores waited for their host |
| --- | --- | --- | --- | --- | --- |
| Seed 6101, on 32 cores | **18.8 s** | 3.1 s, 31.8 s | 17 | 2.4 s, 11.5 s | 385 s |
| Seed 8817, held to 20 | Not checked | **27.5 s, 112 s** | 10 | 7.9 s, 40 s | 120 s |

The first run had no violation, and no payment was doubled, lost or early. The latest payment was 34 s late. Leaders still handed over 17 times, so the geometric mean did not end that.
In the second, the last requested move was done about 50 s after the traffic. The drill had not called it settled 107 s after, when we stopped it, and we did not find what it waited for.

In seconds 15 to 105 the second run did 177 moves a second. The run with no rule did 190, and the first form 258, both on a quieter host. **So the product's rule may be weaker than its first form, or that gain was chance.**

## A flood

`lab/benchmarks/overload`'s program ran twice on four cores of a shared machine, for 6 s at each rate. Its first round warms the code, and is left out: there a flood got only 2,219 and 2,757 moves a second done.

![Moves done against moves offered](flood-rates.svg)

In the whole run a drain moved 5,262 jobs a second. At two, three and five times that, the zone did 8,166, 9,372 and 9,023, so the last is 96% of the peak. The other run met our time limit after three times, where it did 91% of its peak.
Every move was done within 500 ms again at most 1.0 s after a flood. We changed nothing for floods, and [the round before](starved-leaders.md#a-flood) had 88%.

## What stands in the way

| Cores, in seconds 40 to 100 of the first run | |
| --- | --- |
| Zones' replicas that have restarted: starting, compiling and serving | 5.9 |
| Zones' other replicas | 3.5 |
| Workers | 1.5 |
| The sink | About 4 |
| The drill and its proxies | 1.7 |
| Small threads, the kernel's, and our sampling | The rest |

- **A restarted JVM is slow for a minute.** Its loop spent 47% of its time in the interpreter, and its UDP thread 36%. Compiling that code took 1.4 cores more. The scenario restarts about 120 replicas in 80 s, so by its end nearly every replica is cold. A follower that becomes leader has a leader's code to compile too.
- **The traffic alone takes 18 of the 20 cores.** The faults add about as much again, by estimate, so moves must wait whatever the links do.
- **The kernel shares cores by thread.** About 300 threads were waiting at any time, so each got a twentieth of a core. A leader needs about a tenth with compiled code.
- **Most handshakes are real.** Each of the 88 changes of leader needs about 80, by reading. Putting off spare connections only moves some to the election.
- **The sink comes first,** since the drill runs the zones under `nice`. Its restarted replicas took 0.7 cores to optimize their code, and about as many to replay the log and fill their cache. Its off-site log took 0.7.

So the cure is a restart that costs less: code that is compiled ahead of time, which JDK 25's cache does not hold. The same faults on separate machines do not share cores.

| Not built | Why not |
| --- | --- |
| Fewer pings and fences while starved | They are most of what is left on the links. By estimate they take half a core |
| A new leader dials only the replica that led each zone | It would save up to half of the handshakes, but changes failover, and we could not measure it again |
| Fewer copies of small messages | A new process guesses a loss of 2%, and sends each twice or more. That guess is what keeps promise 5 from its first move |
