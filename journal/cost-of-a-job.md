# What a small job costs in a drain

**Problem.** At 10 Gbit/s, 65,000 jobs leave a zone each second, so the job itself becomes the limit. Three cures were proposed: a filter for jobs that a zone has never held, writing rows after the burst, and a better warm-up. We profiled first, and built none of them. [Later runs](#the-cold-drain-on-32-cores) measured what each could gain.

## The profile

This is one run of `cold-drain` with 150,000 jobs of 256 bytes, on six busy cores. The replicas had warmed up. The 14 s that were profiled hold the drain and the jobs' payments. All processes but the drill took 49 s of CPU, or 325 µs a job.

| Where | CPU, s | Share |
| --- | --- | --- |
| Compilers: zones 9.0, the sink 4.5, workers 3.7 | 17.2 | 35% |
| The sink's own work, and its RocksDB | 9.4 | 19% |
| Workers' own work | 4.4 | 9% |
| Zones writing rows: their writers, flushes and compactions | 3.5 | 7% |
| The sending leader's loop and state thread, which limit a drain on many cores | 2.4 | 5% |
| Receivers asking RocksDB about jobs that they never held | 1.4 | 3% |
| The rest of the zones' work | 10.5 | 22% |

The sending leader's 16 µs a job are flat. Applying entries is 31% of them, choosing jobs 21% and packing envelopes 8%.

## The cures

| Cure | The most that it could save | Verdict |
| --- | --- | --- |
| A filter for jobs that a zone never held | 3%, on threads that limit nothing | Not built. It needs a scan of all past jobs at each start, and one wrong "never" would let a zone give a second verdict |
| Rows after the burst | 7%, also on other threads, and only put off | Not built. Batches already grow to 32 MiB |
| Compiling branches that practice never took (`PerMethodTrapLimit=0`) | Some of the 35% | **Lost.** In one run, compilers took 22.3 s in place of 17.2, and the zones' fell only from 9.0 to 8.7. So a drain does not mainly undo practised code |
| Practising on a real log, real rows and real sockets | Most of the zones' 9.0 s, by that reasoning | Not built, [as before](move-cost.md#compiler-flags). It is the largest cost, and the next to try. Workers do not practise at all |
| **Reading no row while an admitted move waits for the sink** | 13% of the sender's state thread, in a profile of `evacuation` | Built. The read came whenever the receiver was nearer than the sink. It was not timed again |

## The cold drain on 32 cores

**The floor is missed.** A cold drain of 150,000 jobs takes 3.3 to 3.4 s, where e6120eca took 3.8 and 4.6. Batched etcd 3.5 took 3.86 s in the same series, so we are 1.15 times as fast, and the floor is 2.

Each row is one run on a quiet AMD EPYC. Runs of one build differ by 0.2 to 0.5 s, so **the counts say more than the times do.** Only the last run's answers were checked, and it kept every promise. The others ended without waiting a minute for each job's next payment.
The drill gives replicas huge pages, which the launcher does not. One run without them took 3.86 s, on a host that was a little busy.

### Why it had become slower

| e6120eca | Cold, s | The zone's second drain, s | First full run is stopped, ms | The sending leader's pauses: count, ms |
| --- | --- | --- | --- | --- |
| As it ships, on a host that was a little busy | 4.55 | 3.59 | 356 | 66; 874 |
| With no [gathering](short-of-cpu.md) | 3.84 | 3.11 | 410 | 62; 688 |
| With the Parallel collector in a fixed heap, as the old drill had | 3.15 | 2.49 | 331 | 11; 227 |
| With only the quick compiler | 6.02 | 5.19 | 339 | 53; 561 |
| With the JVM's usual inlining | 5.44 | 3.10 | 422 | 42; 655 |

- **The collector cost about 0.7 s.** So the old figure of 2.6 to 2.8 s was of flags that never shipped.
- **The canary cost 0.3 s,** and two thirds of that was a timer. An Admit whose job is not due waits 200 ms to share a message to the sink. But a canary steps at once, and the sink holds its step until the Admit comes. We had blamed the worker's cold code. The JVM's log of classes that it initialized showed the worker idle for 130 to 190 ms.
- **Gathering** probably costs nothing here, since a leader with spare cores never waits. But the run with it had the busier host, so that is not shown.

### Each change

| Change | Its own effect | Verdict |
| --- | --- | --- |
| **A canary's Admit goes to the sink at once** | The first full run is stopped after 137 to 153 ms in five runs, and after 325 to 363 in seven without. In the simulator, 21 jobs leave 242 ms after their canary arrived, not 492 | Kept. We could not see the 0.2 s in whole drains |
| **[The heap follows the jobs](collectors.md#a-heap-that-follows-the-jobs)** | 3.37 and 3.32 s, against 3.60. The sender paused for 406 and 413 ms, not 662 | Kept |
| **Less garbage:** no stream for each job, no copy of a record's texts or of a leaf that is proved | These were 8% of the sending leader's garbage in a profile. No time that we could measure | Kept |
| [A drain stops its next run only in spare time](patches/one-run-in-spare-time.patch) | A job was sent 92 to 105 ms after its Stop, against 121. The drain took 3.74 s, against 3.36 | Lost. Stopping is a tenth of a job's cost, so a few idle milliseconds still fill the windows |
| [No look-up of an arriving job's old row](patches/bounds-on-a-jobs-cost.patch), which is the most that a filter could save | 3.22 s, against 3.36 to 3.74. About 0.2 s of a receiver's 7 s of CPU | Not built. The sender is the limit |
| Rows after the burst, as batches of 200 MiB (the same patch) | 3.39 s. The receiving leader peaked at 561 MiB, not 470 | Lost |
| A start-up cache with the method profiles of a real drain of 60,000 jobs (the same patch) | 3.08 s. All processes took 64 s of CPU, against 71 to 80, and a receiving leader's optimizer 1.3 s, not 1.9 | **The most promising, and left out.** The cache grows from about 90 MiB to 110, all of which each process holds, and a replica has no memory to spare. Making it took about 40 s |
| Compact object headers | 3.21 s, and 5 MiB off a leader's peak | Left out, since one run cannot show so little |

### What is left

The sender's state thread is the limit. It computes for 2.0 to 2.1 s of the drain, or 14 µs a job, and is paused for 0.4. The first and last moves add 0.45.
Twice etcd needs about 8 µs and no pauses. The profile is still flat: applying is a third, choosing and stopping jobs a seventh, and no method that we wrote is over 2%.
So small savings will not reach the floor. The leader would have to keep a run's jobs in columns, or share its turns among threads. Neither the sink's cost nor the workers' was changed.

## The last look

At 2915be41 [the drain took 3.4 to 3.8 s](release-figures.md#the-cold-drain), which is as fast as etcd or a little faster, and 0.6 to 1.0 s slower than 0.4.1 under its own drill. **We gained nothing.** We profiled once more, on busy cores, and tried two flags on quiet ones.

- The sending leader allocates 10 KB for each job, and no method of ours allocates over 5% of that. Parsing the receivers' verdicts takes a sixth, on other threads. So no one change would make its pauses much rarer.
- Its turns are as flat as before. The two largest costs are calls through interfaces and finding a job by its id, at about 4% each.

| Trial, one run each | Drain, s | Verdict |
| --- | --- | --- |
| The drill's flags, three runs | 3.79, 3.39, 3.44 | |
| No huge pages at zones' replicas, as the launcher has it | 3.54 | Within the noise. So the drill's huge pages do not flatter this figure by much, as we had feared |
| A heap of 768 MiB at the sender from its start, a third of it young | 3.21 | Left out. It saves 0.2 to 0.6 s for about 330 MiB, and is still far from the floor of 1.7 s |
