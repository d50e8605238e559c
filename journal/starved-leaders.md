# Starved leaders, and cheaper restarts

**Problem.** After [the first round](short-of-cpu.md), `bad-day` still collapsed on 20 cores, and a move still took 37 ms of CPU.

**Result.** In a model of 8 zones the collapse became a slowdown. **At full size on 20 cores the cluster still collapses.** On 32 cores its p99 fell from 21 s to 8, but one run on a busy host broke promise 4. Every figure is from one run, unless it says otherwise.

## Where a move's CPU goes

We sampled `uneven` with 8 zones, 400,000 jobs and 83 moves a second, on 5 cores, with `perf` and the zones' quick compiler.

| Threads | Share of the CPU | Wake-ups for a move | µs for each |
| --- | --- | --- | --- |
| Zones' loops | 38% | 51 | 239 |
| Zones' UDP threads | 10% | 14 | 219 |
| RocksDB's compactions in zones | 6% | | |
| Workers | 13% | 11 | 358 |
| The sink | 18% | 30 | 192 |
| The drill | 10% | 34 | 90 |

The profile is flat. In the loops, dispatch stubs and type checks are 12%, signatures 8%, ticks 8% and syncs 6%. Tiny methods such as `ArrayDeque.isEmpty` rank high, which suggests misses in the instruction cache.
So we looked for whole passes to leave out. One run switched between these every 7 s, three times over, at 100 moves a second.

| Each row adds to the last | Zones' loops, ms a second | With links, workers, the sink's loop and the proxies |
| --- | --- | --- |
| Nothing | 1,245 | 2,315, 2,637, 2,286 |
| Short inputs are hashed in native code | 1,254 | 2,351, 2,492, 2,272. Steps took 59, not 120 |
| Entries are 100 ms apart | 961 | 1,849, 2,033, 1,986 |
| **400 ms apart** | 690 | 1,514, 1,566, 1,686 |
| **So are Stops** | 624 | 1,397, 1,439, 1,529 |
| So are confirmations | 621 | 1,533, 1,436, 1,569 |
| A fifth of the pings | 648 | 1,603, 1,446, 1,539 |

Only fewer entries save much, and they cost latency. **So we found no way to 28 ms on a machine with cores to spare.** Native hashing saves about 2%.
We also stopped repeating a tree's root, a tag's key and a worker's reading of the federation file. Those were about 1% of the samples, and were not timed afterwards.

## The loop, seen again

The model is `bad-day --seed 6101` with 8 zones on 4 cores. Each zone has its own faults from the full scenario, and the sink has none.

A restart took about 6.5 s of CPU, of which 3.7 was compiling. Restarts were nearly half of all the CPU. A wiped or rolled-back replica then took 25 to 40 s to copy 20 to 50 MB, and it acknowledges nothing meanwhile.
The zone's next fault left it with no majority until another JVM had started, which took 25 s more. Moves to and from it waited.

| Code | Handoff p50, p99, s | Longest stall, s | Compiling, s of CPU | Zones' loops |
| --- | --- | --- | --- | --- |
| Before, twice | 1.9, 42.1; 2.4, 45.5 | Not checked | 92; 84 | 98; 95 |
| The quick compiler at the lowest priority | 2.3, 61.1 | Not checked | 69 | 133 |
| **The gap below,** with native hashing and the fix to copies | 2.3, 15.0 | 12.0 | 92 | 102 |
| **And restarts with the compiler's usual thresholds** | 1.7, 18.7 | 14.8 | 61 | 112 |
| The same with other work of this release, at ec91689a | 2.3, 20.0 | Not checked | 62 | 109 |

We had expected most from the compiler's priority. Interpreted code took back more than it saved, so it is [not in the product](patches/quick-compiler-last.patch).
The drill's lower thresholds warm a new cluster sooner. The launcher does not set them, and now the drill does not at a restart.

A replica also began a second copy just after its first, in one run. By reading, Raft handled a heartbeat before the news of the copy. That order is now fixed, and it has no test. It did not recur in 74 copies at full size.

## The gap

`Gathering` already spaced entries by up to 120 ms, by the share of time that the leader waited. That share falls as the gap saves work, so it never went further.

- A zone's leader now adds 50 ms for each unit of its slowdown over 4, up to 400 ms in all. The slowdown takes about 4 s to rise, so that a burst adds little. It falls at once.
- The gap doubles only after one that gathered commands from several turns, and otherwise halves. So a caller that waits for each answer is not slowed.
- Requested moves wait unsealed until the gap's last 120 ms. Their jobs pay on, and share a message to the worker.
- The sink keeps the short gap, since payments wait for it.

In `CpuBudgetTest`, a move beside twelve busy threads costs 1.6 ms. It costs 4.7 with the short gap, and 13.2 alone.

## At full size

These ran on 32 cores of another make of processor than the first round's. The code was ec91689a, which also has other work. "Waited" is how long the cores waited for their host.

| Scenario | Handoff p50, p99, s | Longest stall, s | Waited, s |
| --- | --- | --- | --- |
| `bad-day --seed 8817`, held to 20 cores after its set-up | **66.6, 169.3** | Not checked. It settled 132 s after the traffic | 1,129 |
| `bad-day --seed 6101` | 7.9, 52.5 | **35.4,** with 48 violations. No payment was doubled, lost or early | 930 |
| `uneven --seed 9341`, stopped after 21 s of traffic | 0.218, **1.523** | | 248 |

Before any fault the traffic took 21 cores there, where it had taken 16 to 18 in the first round.

That had no control, so we ran the first 87 s of `bad-day --seed 6101` three times more, in one sitting. Stalls and answers were not checked, and the times leave out moves that were still open.

| Code | Moves done | Handoff p50, p99, s | Rejoining: median, most, s | Zones' restarts, s of compiling | Waited, s |
| --- | --- | --- | --- | --- | --- |
| Before, e6120eca | 36,252 | 2.4, 20.9 | 3.3, 10.9 | 260 | 137 |
| **After** | 41,987 | 1.3, 8.0 | 1.6, 6.6 | 179 | 1 |
| After, without the longer gap | 40,047 | 1.1, 12.0 | 1.9, 6.0 | 166 | 2 |

So the new code is no worse, and the stall of 35 s probably came from the host. The first row's host was busier too, which overstates the gain. Before the faults all three took 18 to 19 cores.
The old code made two needless second copies, and the new made none.

**What the model left out.** On 20 cores:

- The sink took 4.4 cores, of which optimizing was 0.7. It takes 2.4 with no faults. The drill runs it at a higher priority than the zones, so it never finds itself short of CPU.
- The zones' UDP threads took 2.7 cores, and the proxies 1.1, while about 100 moves a second were done. That is as much as 500 take. We did not find what they carried. With 16 zones no one cause stood out.
- Leaders handed over 32 times, all for stalls. A restarted replica took 13 s to rejoin at the median, and up to 102.

## Not built

| Idea | Why not |
| --- | --- |
| A restarted replica votes before it has loaded its jobs | It must load whom to trust first, and can sign nothing until it has them all. By reading, it would spare a move under half of the wait to rejoin |
| A replica acknowledges entries while it copies rows | It would end the loop above, but changes what a majority proves. It needs a model first |
| One rule in place of the special cases for handovers | [Tried before](move-cost.md#judging-a-leader-by-its-results), and it lost |
| Followers tick half as often | About 0.5%, by estimate |

## A flood

`lab/benchmarks/overload 27-30 31 2,0.5,1,2,3,5 6` ran once, on four cores of a busy machine. A drain moved 6,480 jobs a second. The first round warms the code, and did 4,463.

| Offered, a second | 3,240 | 6,480 | 12,960 | 19,440 | 32,400 |
| --- | --- | --- | --- | --- | --- |
| Done | 3,238 | 6,571 | 9,217 | 10,258 | 9,006 |
| Every move is done within 500 ms again after, s | 0 | 0 | 0 | 1.1 | 1.4 |

**The least under overload is 88% of the peak, where we wanted 90%.** The first round's dip to 70% did not recur. We changed nothing for floods.

## Bulk commands

An import kept 4,000 calls open, so below 130 a second they waited out their 30 s in its own queue. `CallWindow` allows 500, and as many more as were answered in the last 5 s. Only `CallWindowTest` shows that. We did not repeat the slow import.
