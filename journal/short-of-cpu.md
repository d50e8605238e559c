# Short of CPU, do less

**Problem.** The same `bad-day` stalled moves for 9 s in one run and 78 s in another, and threefold bursts broke promise 5. That looked like a feedback loop.

**Result.** We found the loop and weakened it. **On 32 cores one run kept the floor of 15 s. On 20 cores the cluster still collapses.** Nearly every figure here is from one run. [A second round](starved-leaders.md) followed.

## The loop

We scaled `bad-day --seed 6101 --seconds 60` to 12 zones on 6 cores, and kept each site's own faults. Every 2 s we read each thread's run and wait time from `schedstat`, and set them beside the drill's record and the logs.

![Moves done, and what the cores did, in a collapse](overload-collapse.svg)

**Restarts crowd out the work that ends restarts.**

1. A restart costs about 6 s of CPU in a zone, and over 30 at the sink. Most is compiling and practice.
2. Those threads never sleep, and the kernel shares cores by thread. The zones' loops fell from 1.9 cores to 0.5, and waited 30 times as long as they ran.
3. So the next restart is slow too. It took 22 s to listen and 21 more to rejoin, at the median.
4. The site's next fault then comes before the last has healed. A zone has no majority until yet another JVM has started.
5. At the sink that is worse. A replica that was still replaying its log (16 to 30 s) could not answer for its clock, so its process was not logged. When the leader died, the shard took that for a cold start, and waited 35 s for zones that had no leader. Everything stopped.

Steps 4 and 5 happen or not by a few seconds, which would explain the spread. We have no record of the run of 78 s, so that is not shown.

| Suspect | In that run |
| --- | --- |
| Compilers, practice and starting JVMs | 334 of 973 s of CPU |
| Elections that no fault caused | None but the handovers. The timers count ticks, and hold |
| Handovers | 3, all for stalls. At full size, 21 to 42 |
| Handshakes and resends | Not counted singly. All the zones' UDP threads took 63 s, and no more a second than before the faults |
| Reclaims and Aborts | No move was returned |
| Dropped workers and replays | Not counted. Workers took no more CPU a second until their backlog was paid |

**The experiments that test it** had 8 zones, with the same faults for each.

| Change | Listening, then rejoined, s | Handoff p50, p99, s |
| --- | --- | --- |
| None | 8.0, 4.6 | 3.5, 22.0 |
| No practice, and the JVM's usual thresholds for compiling | 5.7, 2.0 | 1.6, 13.4 |
| Only the first and third changes below, while the host withheld some CPU | 8.1, 3.4 | 2.7, 26.8 |
| The first three, with no restart of the sink and no drain, for 75 s. Flags differed by zone | About 4, 2 | 0.3, 1.7 |

The small drill overstates the sink. It has the same restarts on a fifth of the cores, and the drill's `nice` puts its compiler ahead of the zones.

## What changed

A replica already measured how long it waits for a core. Three of these act on that.

| Change | Its own effect | Test |
| --- | --- | --- |
| Practice stops while the replica waits twice as long as it runs. That replaces its rests, which left out its costliest parts | At full size practice took 42 s of CPU in the faults, not 166. On 20 cores it took 29, not 200. The better runs were also shorter | `PracticeTest` |
| A sink replica answers for its clock while it replays | Not measured alone. On 20 cores the old code had a cold start, and the new had none | `ReplicaTest`, `SinkMachineTest` |
| Small entries are spaced by 120 ms times the share of time that the leader waits (`Gathering`) | [Below](#bursts) | `CpuBudgetTest`, `ProposalsTest` |
| Beside a follower that gets under an eighth of the CPU it asks for, a leader's stall must last 10 s | On 20 cores, 19 handovers and not 42. **On 32 cores no gain:** 28, against 21 | `IllLeaderTest` |

The last adds a special case, where we had hoped to delete some. The false stalls are not slow syncs, as we had guessed: the loop is blocked, probably behind its own process's starved threads. One rule, "no handover for stalls on a busy machine", would also keep a leader that is really ill there, which `IllLeaderTest` forbids.

## Bursts

Twelve zones on 6 cores had 100 moves a second, and 480 for 1.2 s in every 3. The rule changed every 6 s within one run.

| Gap between small entries | p50, p90, p99, ms | Cores |
| --- | --- | --- |
| None | 386, 747, 1,017 | 4.59 |
| **120 ms times the share of time spent waiting** | **322, 546, 764** | 4.32 |
| [By wait over run time](patches/other-gaps-between-entries.patch), of the last 3 ticks | 342, 630, 870 | 4.25 |
| The same, of the last 15 | 341, 629, 857 | 4.35 |

[An earlier run](patches/one-entry-in-flight.patch) had 8 zones. With no change it gave 412, 687 and 883.

| Tried | p50, p90, p99, ms | Verdict |
| --- | --- | --- |
| One small entry in flight, not four | 400, 701, 930 | No gain. We had expected most from this. By the time that commits overlap, the machine is already full |
| That, and turns of 20 ms, not 2 | 375, 777, 1,181 | Worse |
| Those, and a rest of twice the commit's excess time | 345, 551, 761 | As good as the rule above, but it would also delay a site whose disks or links are slow |

**Cost.** On a busy machine a lone command can wait for nothing. At full size the median move took 12 ms longer. A cold drain of 100,000 jobs on 6 full cores took 9.5 s with the rule and 9.0 without, and on starved ones 55.8 and 55.2.
On those full cores, three zones paused for 413, 448 and 567 ms when their leaders were killed, against 242, 397 and 404. So a term's first 50 entries now never wait. **Whether that is enough is not shown.** Two later runs shared their cores with other work, and paused for up to 698 and 1,082 ms. Their control did not finish. Measure it on quiet cores.

## Compiler flags

We left them. With the usual thresholds a restart compiles for about 1 s less, but a zone then takes a quarter more CPU for the same moves. Letting the JVM drop stale tasks from its compiler's queue changed nothing that we could see. Two zones had each setting, in one run.

## At full size

9e40831e and 32d70220 ran alternately on 32 cores of their own, once each. The second also has other work, and lacks the exception for a new term. "Waited" is how long the cores waited for their host.

| Scenario | Code | Handoff p50, p99, s | Longest stall, s | Last move settled, s after the traffic | Waited, s |
| --- | --- | --- | --- | --- | --- |
| `bad-day --seed 6101` | Before | 6.1, 34.6 | **27.4** | 42 | 815 |
| | After | 1.4, 7.9 | 9.0 | 5 | 12 |
| `bad-day --seed 8817`, held to 20 cores after its set-up | Before | 19.8, 85.9 | Not checked | 84 | 124 |
| | After | **14.9, 74.4** | Not checked | 30 | 889 |
| `uneven --seed 7702` | Before | 0.205, 0.492 | | | 37 |
| | After | 0.217, 0.443 | | | 12 |

The four checked runs had no violation. The host starved the first run from about its 75th second, which inflates its stall. Moves asked for between seconds 30 and 75 had medians of 6 to 10 s before, and 1.5 to 2.4 after.
In the fourth run the host's waits fell outside the traffic. A move in `uneven` took 36.9 ms of CPU before and 38.5 after. Nearly all of that rise was in RocksDB's threads, whose purges had been rescheduled meanwhile.

**What is left on 20 cores** is compiling, at 4 to 5 cores, when the traffic alone takes 16. The JVM [cannot be told to wait](putting-off-optimizing.md). Next, let a restarted replica vote before it has loaded its jobs, and make a move cheaper.

## Plain overload

[overload.md](overload.md) has the rules that refuse a flood. We ran `lab/benchmarks/overload` with two zones on four cores of a shared machine, and 6 s at each rate. A first round warms the code, and is left out.

![Moves done against moves offered](overload-rates.svg)

A drain moved 5,415 jobs a second there. At two, three and five times that, the zone did 7,191, 5,075 and 7,209 a second, and refused the rest. So it did not collapse, but **the middle figure is 70% of the peak, where we wanted 90%.** One run cannot tell that from noise.
Each time, every move was taken and done within 500 ms from 0.3 s after the flood. In the first round, on cold code, that took 6.1 s.

We did not look into the import that slowed tenfold on starved cores. By reading, it sends no copies. But its window is always 4,000 calls, so they time out once the rate is low enough.

## Payments that were a minute late

In some uneven traffic at full size, with no fault, 0.1% of payments were over 30 s late, and the latest 52 to 64 s. We do not have that traffic. In `uneven` the latest of 1.7 million was 0.6 s late, before and after.

**A few very fast jobs give the same figures.** A job takes one step in a round trip to the sink. We put five jobs with a delay of 100 ms at 340 ms from it, beside 20,000 that pay each minute. p99.9 was 59.2 s, and the latest 59.6. No other job was over 0.5 s late, not even one that paid and moved every second.

The drill counts every step that fell due, and an unpaid one is late until the run ends. So each fast job weighs as much as 600 others, and the latest is always about the run's length. The measure is true, but its percentiles are of steps and not of jobs: read `lateness_by_prefix`.
To keep up, such a job would have to send several steps at once. We did not build that.
