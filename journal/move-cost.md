# Halving the cost of a move

**Problem.** At full size, 0.3.1 took 37 to 41 ms of CPU a move, and its p99 was 456 to 1,600 ms. The floors are 25 ms and 400 ms.

**Result.** Both floors are still missed. The floor for memory is met. Every figure here is from a single run, and identical runs differ by a tenth or more.
[A second attempt](#the-second-attempt) has the newest figures.

## The limit, and what is left

The least move has three commits. Its syncs, messages, signatures and cache misses come to about 8 ms. At full size a move also carries 66 payments, heartbeats and the drill, which are about 13 ms today.

A zone's replicas spend 64% of their time in Java code, 19% in native libraries and 17% in the kernel. The profile is flat. Syncs are 3.5%, checking signatures 2.9% and Raft's tick 3.5%.
An idle zone with 50,000 jobs costs a third of what it does at peak. So only fewer messages or better code help.

## Full size

`uneven --seed 4101` on 32 quiet cores. The runs were stopped before the evidence was fetched, so their answers were not checked. CPU includes the drill's 3 ms. Memory is the 163 processes' at the end of the traffic, without the drill's 9 GiB.

| Zones' code | Ready, s | Traffic begins, s | CPU a move, ms | Of that, zones and workers compiling | p99, ms | Memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1, quick compiler | 45 | 102 | 41.7 | 0.5 | 1,400 | 74 |
| **This work, quick compiler** | 43 | 98 | **36.7** | 0.5 | **603** | **59** |
| Optimized after 1,000 calls | 61 | 167 | 35.2 | 7.0 | 621 | 67 |
| The same, with the quick compiler's usual threshold, on a later commit | 65 | 185 | 36.5 | 7.7 | 2,433 | 64 |
| Optimized after 250 calls, with G1 | 58 | 170 | 39.2 | 10.1 | 922 | 68 |

The host was busiest in the first run, so part of its p99 is not 0.3.1's fault. In the bold run the sink's quick compiler had a lower threshold than it has now.

**So zones on a crowded machine keep the quick compiler.** Optimized code takes the move itself to about 28 ms. But the cluster is ready 20 s later, and compiling eats the gain for the first minute of traffic.
`bad-day` with optimized zones had a longest stall of 29 s, and moves paused for up to 24 s when a leader was lost. It was not run again with the quick compiler.

## Less work for each move

| Change | What it removes | Its own effect |
| --- | --- | --- |
| One follower is held in reserve (`Reserve`) | Most of that follower's wake-ups, syncs and messages | The prototype saved 4 to 11%. Not measured alone again |
| An Admit waits up to 200 ms for a Seal to travel with | A request, an entry at the sink and six checks of signatures | 167 messages for 50 moves in `RunsTest`, not 200. The prototype saved 4 to 16% |
| The check before an Admit waits for no sync and no earlier entry | Beside a drain it took 19 ms, and 95 at p99 | Shown only in `ConfirmationTest` |
| Many zones have young generations of 32 MiB | Garbage | A replica's median fell from 447 to 342 MiB, and its most from 554 to 453 |

Together with other changes of this release, they took the zones' loops from 17.8 to 14.9 ms a move, and the sink's from 3.2 to 2.3.

- The prototype chose the prompt follower at each tick, so a stalled one cost up to 100 ms. An alarm of 10 ms replaced that.
- `ReserveTest.norDoesARead` found that MicroRaft does not run a confirmed read after an answer that only brings a follower forward.
- Confirmations now take turns, so that none counts answers that were sent before it began.
- **The price.** If the leader and the prompt follower are both destroyed, the third disk lacks up to 250 ms more. An instruction to a job that has just arrived may wait 200 ms more.

**Not won back.**

| Cost | Why it stays |
| --- | --- |
| The confirmation's round trip | A deposed leader must not write a state to its disk ([K1](bugs/K1.md)). Sending the entry first, and writing it once a follower answers, needs as many messages. It now wakes one follower, not two |
| The commit before "done" | Without it, a new leader that is cut off from the receiver would call a done move [sealed](bugs/done-move-reads-as-sealed.md). Calling it unknown changes the API. It now takes two syncs, not three |
| The other checks of signatures | Each replica checks other zones' evidence itself (R9), and already remembers what it has checked |

## Compiler flags

Five zones ran side by side, each with other flags, 50,000 jobs and 12.5 moves a second. The figures are of a zone's three replicas, against the zone with the quick compiler in the same run.

| Optimize after; inlining | Optimizing before traffic, CPU s | Work in seconds 24 to 48, without compiling | Optimizing in the first 24 s and the next, ms a second |
| --- | --- | --- | --- |
| Never | 0 | 256 to 264 ms a second | 0 |
| **1,000 calls; shallow** | 25 | −18% | 76, 27 |
| 1,000 calls; middle | 45 | −22% | 155, 76 |
| 500 calls; middle | 57 | −36% | 177, 44 |
| 60 calls; shallow | 40 | −24% | 94, 25 |
| 30 calls; shallow, with no speculation | 53 | −21% | 78, 28 |
| 100 calls; shallow, with no quick compiler | 42 | −26% | 128, 23 |
| The start-up cache's profiles, straight from the interpreter | 44 | −14% | 54, 17 |
| Those profiles after 16 calls; or eagerly | 33; 23, and **90 in the quick compiler** | +4% | 56, 23; 90, 22 |

- We expected practice to leave nothing to compile. It never did. A replica optimizes about 5,000 methods, and real moves then add 1,000 on a leader and 450 on a follower, spread over every package.
- A leader's exercise of its real log and links reached about what 22 s more of idling did. It was not measured alone.
- A whole cluster with real sockets inside each process would cover the rest. We did not build it: by estimate it costs 20 s a replica, and it would open ports and write files in production.
- The cache's profiles gained least, so they are gone. Making the cache now takes 49 s of CPU, not 102.
- The optimizing compiler runs at a fifth of the other threads' weight. That is how a restarted replica puts it off while cores are short. The JVM cannot pause that compiler, and a method that is excluded stays so.
- More inlining in the quick compiler, and compact object headers, gained too little to tell from noise.

On 20 cores, one run each, `cold-drain` took 4.1 s before the new flags and practice, and 3.2 s after. The cluster was ready after 8.4 and 6.8 s, and the drain began after 17 and 34 s.
A drain that begins before the replicas are warm was not measured. Nor were the comparison with etcd and the highest rate, which shallower inlining may have lowered.

Four leaders were killed among five zones on 20 cores. With the reserve and the old flags, moves paused for at most 386 ms. The run with the new flags was cut short. Its first 738 moves spanned three kills, and the slowest took 426 ms.

Process tests cost what they did. `DownIT`, `DrainIT` and `TransfersIT` took 139, 187 and 81 s of CPU before, and 140, 193 and 82 after.

## Judging a leader by its results

[The patch](patches/judge-a-leader-by-its-results.patch) deletes the model of how a follower would fare. A leader hands over if it stalls, commits late for 10 s, or cannot hear a caller that a follower hears. Each recent handover doubles the wait before the next.

**It lost, so it is not in the product.** Both runs below had optimized zones, and so a machine that was very short of CPU.

| `bad-day --seed 4102`, 32 cores | Handovers | Longest stall | Handoff p50 |
| --- | --- | --- | --- |
| The present rule | 44 | 29 s | 7.0 s |
| By results | 91 | **39 s,** which breaks promise 4 | 14.0 s |

No payment was doubled, lost or early in either. A shortage of CPU makes every leader late, and each needless handover adds to the shortage. In `IllLeaderTest` starved replicas held 10 elections in ten minutes, where they hold none today.
The patch does bring the lead back in "Forgotten cut", after 7 elections. It fails 14 cases of `IllLeaderTest` as they stand, and rewrites only three of them.

The 44 handovers were all for stalls, and we have no count for 0.3.1. The reserve syncs less, so it may look healthier than it would be as leader. [Below](#handovers-in-bad-day) is what we found.

## The second attempt

### At full size

Two builds ran alternately on 32 cores. Every run was checked, and none had a violation. "Quick" has the quick compiler at the zones, and the changes under [Less work](#less-work-side-by-side).
"Optimized" adds [putting off optimizing](putting-off-optimizing.md) and [this patch](patches/optimize-crowded-zones.patch), with which drills and deployments have the same compiler flags.
The product is "Quick" with putting off added, which here reaches only the sink. That mix has not run at full size.

| Scenario | Zones | Traffic begins, s | CPU a move, ms | p99, ms | Longest stall, s | Handovers |
| --- | --- | --- | --- | --- | --- | --- |
| `uneven --seed 4101` | **Quick** | 118 | 37.4 | 570 | | 0 |
| | Optimized | 191 | 61.5 | 2,287 | | 6 |
| `uneven --seed 4111` | **Quick** | 94 | 37.2 | 510 | | 1 |
| | Optimized, while the host withheld a seventh of the CPU | 226 | 51.7 | 23,303 | | 18 |
| `bad-day --seed 4102` | **Quick** | 89 | | 8,859 | 10.5 | 25 |
| | Optimized | 175 | | 18,725 | 20.0 | 30 |

**All three floors are missed, and the same flags lost again.** Replicas were still warming up after the drill had waited 60 s for them. In the first run their compilers then took 10 cores from the traffic.
Putting off optimizing may itself have slowed that warm-up, since 160 optimizers make each other wait. We did not run the patch without it.

The 37 ms is no better than the 36.7 above. Other work landed in between, and that commit was not run again, so the gain below is not confirmed at full size.

| Cores in the two quick `uneven` runs | |
| --- | --- |
| Zones' loops | 6.9, 7.1 |
| Zones' UDP threads | 2.5, 2.4 |
| Workers | 2.5, 2.3 |
| The sink, with its off-site log | 2.6, 2.7 |
| The drill | 1.2, 1.2 |

Most of the slowest seconds were bursts. At most 12 pauses in a run were over 50 ms, in all 163 processes. So bursts set the p99, and collections do not.

### Compiler flags, side by side

Ten zones ran on 20 busy cores, each with its own flags, 50,000 jobs and 12.5 moves a second. The figures are of a zone's replicas and worker. The two runs differ in speed, so compare rows within a run.

| Optimize after; inlining | CPU before traffic, s | Work in the first 25 s and the next, ms a second | Compiling then |
| --- | --- | --- | --- |
| **First run:** never | 56 | 487, 453 | 19, 3 |
| 1,000 calls; shallow, as the launcher has it | 127 | 434, 354 | 180, 55 |
| 1,000; middle | 155 | 377, 318 | 276, 116 |
| The same with fewer passes: no escape analysis or unrolling | 146 | 385, 322 | 238, 100 |
| That, with no speculation | 159 | 378, 329 | 162, 88 |
| 250; middle, fewer passes | 166 | 329, 299 | 263, 87 |
| 5,000; middle, fewer passes | 132 | 556, 406 | 226, 111 |
| Never, and no recycling in Netty | 56 | 482, 450 | 17, 3 |
| Never, and more inlining | 80 | 465, 440 | 54, 9 |
| Never, and the start-up cache at a fixed address | 56 | 485, 456 | 16, 3 |
| **Second run:** never, in two zones | 47; 45 | 407, 378; 404, 382 | 16, 3 |
| 1,000; shallow | 109 | 358, 309 | 162, 61 |
| The same, with no speculation | 109 | 343, 300 | 116, 48 |
| 250; shallow, with no speculation and less practice. The patch is close to this | 103 | 331, 297 | 135, 73 |

- Optimized code saves a fifth to a third, and takes ten minutes or more to repay its compiling. In a drill's first minute it breaks even at best.
- No few hundred methods hold the time. Dispatch stubs and type checks are a tenth of a loop, and the rest is spread thin.
- With the last flags a replica optimized 4,500 methods before traffic. A leader then added 970 and a follower 300, from every package.
- Without speculation almost nothing is compiled twice. But an XOR loop like the parity's took 36 to 42 ns, not 15. **The zones' `LoopOptsCount=5` alone made it 31 ns.** Those are single runs, and the effect on an evacuation was not measured.
- **Wrong guess.** From this table we expected the patch to break even at full size.

### Less work, side by side

In the second run, two zones had the code from before these changes. They took 435, 408 and 428, 397 ms a second. So the first three changes together saved 5.6%, and 12% at the followers.

| Change | By itself |
| --- | --- |
| The reserve is fed five times a second, not ten | Five wake-ups and ten messages a second in every site, idle or not, and five syncs under load. About 2.5%, by estimate |
| A tick no longer rebuilds the set of members, and messages use no streams | About 2.5% of the zones' samples |
| A small log record is framed in one array | Under 1% of them |
| `MetaspaceSize` and `SweeperThreshold` in drills | Full collections of 100 to 190 ms |

The reserve's price is slack. It misses a leader that stalls for 150 to 200 ms, where that took 300. It cannot win an election while the prompt follower still hears the leader.
`IllLeaderTest` found that its rarer reports made a leader hand over to the worse follower. So it gets the usual heartbeats while any follower hears a site that the leader does not.

An idle zone was not timed again. These were left, with their estimated shares of a zone's CPU at peak:

| Cost | Share | Why it stays |
| --- | --- | --- |
| The commit before "done" | 6% | Without it, a new leader that is cut off must call a done move sealed, or not answer |
| Pings to other zones | 6% | With fewer, news of policies and of room would be later |
| Checks of signatures | 2.6%, measured | They are already native code |

### Handovers in `bad-day`

At half size on 16 cores, a run with each compiler had no handovers. The quick one's longest stall was 5.4 s. At full size there were 25 and 30, and we did not keep their reasons.
By arithmetic, a shared disk whose syncs all take 40 ms makes the reserve look half as stalled as the leader. A handover needs a quarter, so that alone does not explain them. The rule is unchanged.

In the quick run the zones' quick compilers took 3 cores or more, mostly for restarts. `CompileThresholdScaling=0.1` doubles that cost, so try a restart without it next.

### Beside etcd

One cold drain of 150,000 jobs each. Custody had its warm-up first, and etcd had none.

| Cores | Custody, s | Batched etcd 3.5, s | Ratio | Floor |
| --- | --- | --- | --- | --- |
| 32 | 2.7 | 4.2 | 1.6 | 2 |
