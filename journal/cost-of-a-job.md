# What a small job costs in a drain

**Problem.** At 10 Gbit/s, 65,000 jobs leave a zone each second, so the job itself becomes the limit. Three cures were proposed: a filter for jobs that a zone has never held, writing rows after the burst, and a better warm-up. We profiled first, and built none of them.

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

So the cold drain is no faster, and neither is a takeover.
