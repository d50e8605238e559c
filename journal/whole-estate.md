# The whole estate

40 zones and 4 million jobs ran twice on 41 machines, through a drain, killed leaders, a dead worker and a takeover. **No payment was doubled, lost or early, and no lineage forked.** The first run found two faults, which are mended. Several floors for speed are missed.

## The questions

These were written before the machines were started. One machine cannot answer them: the estate's states and their copies are over 100 GB, and its processes need over 100 cores.

1. With 40 zones, 4 million jobs, 20,000 payments a second and 30,000 moves a minute, do the promises and floors hold through a drain to many receivers, a takeover and killed leaders?
2. What rate of moves do 40 zones on 19 machines hold, with p99 under 500 ms? The floor is 400,000 a minute.
3. How soon do the 500,000 jobs of a dead worker pay again? The floor is 12 s.
4. After the first run: does the estate pass whole with the mended sink? Does a million-job takeover keep its floors? Do 200 zones start?

## The method

[The benchmarks' page](../lab/benchmarks/README.md#the-whole-estate) has the machines, the commands and the faults. The jobs all have the mix of sizes, and 69 GB in all. They pay every 220 s, and a thousand hot ones twice a second, which makes 20,100 payments a second.
z01 has a million and is drained to the other 39. z40 has 500,000 and one worker, and is taken over by 38 standbys. Round trips are up to 340 ms, and links lose 1% each way.

The count of jobs, bytes, payments and moves is the full one. These things fall short of a real estate:

- 38 zones share ten groups of three machines, at five places. A fifth of the links between them take 2 ms and lose nothing.
- Only z01's uplink has a cap. Only z40 has standbys, and z01 and z40 take no part in the other moves.
- Losses come singly, and TCP passes in segments of 60 KB.
- The drill does not wait for a slow job's first payment in its new zone. Every such job fell due again in the run unless it moved late, and the lateness below counts unpaid steps.

## Both runs

Floors that are missed are in bold. Pairs are p50 / p99, in ms over the links' delay.

| | [473059e2](time-tables/estate-473059e2.md), seed 7101 | [d2713013](time-tables/estate-d2713013.md), seed 7201 |
| --- | --- | --- |
| What differs | The drain of 0.5.0 | Both faults mended, and [a throttle that lost](slow-receivers.md) |
| CPU that hosts withheld in the drain, cores of 256 | 16 | 39 |
| The drain, s; its share of the uplink, % | 166.5; 82 | 193.4; **71** |
| A drained job is stopped | 75 / **462** | 143 / **768** |
| Other moves meanwhile | 28 / **211** | 68 / **2,445** |
| Latest payment meanwhile, s | **1.4** | **9.7** |
| The takeover: jobs; s | 533,351; 11.2 | 535,952; 21.0 |
| Other moves' handoff meanwhile, p99, s | **1.3** | **1.2** |
| Latest payment after z40's worker died, s | **65** | **72** |
| Handoff over the whole run with its faults, p50 / p99, ms | 220 / 604 | 299 / 2,077 |
| Moves done; payments and records checked, millions | 180,008; 31.7 and 7.4 | 179,722; 24.0 and 7.4 |
| Violations | 0 | 0 |
| The drill | Failed, since the sink could not count the jobs that were left | Passed |

In the first run, handoff's p99 was 378 to 470 ms in 29 of the 36 stretches of ten seconds. Five of the others had a kill, a handover or the takeover in them.
In the second, the host withheld 3 to 5 cores from the sink's leader and the sender's for stretches, and seven leaders handed over because they were stalled. The runs say more about the hosts than about the two builds.

The first run's evidence was fetched after we had restarted the sink with the mend. In both runs we ended the zones' machines while the sink's ledger was still being copied.

## The two faults

- [Many standbys jam the sink's reader after a takeover](bugs/standbys-jam-the-sinks-reader.md).
- [A busy worker loses its stream](bugs/busy-worker-loses-its-stream.md).

## A dead worker

The worker was killed, and another started at once on a second machine. The sink was 142 ms away.

| Jobs | Build | Half had started, s | All had |
| --- | --- | --- | --- |
| 500,000 of 256 B that pay each minute, on 7 machines. Two deaths in one drill | d2713013 | 6.7, 6.9 | 11.2, 11.2. The latest payment was 11.5 s late |
| 533,000 with the mix, 9 GB, in the estate | 473059e2 | About 33 | **405,000 by 50 s,** when we destroyed the zone |
| The same | d2713013 | Not computed | **415,000 by 50 s** |

So the floor of 12 s holds for small states on separate machines, and is far off for the mix. In the first run the new worker took 150 MB a second, and spent 45% of the time in the collector's pauses. No thread was over 40% busy.
Its young collections copy every state that arrives. The floor would need 750 MB a second.

## Rising rates

40 zones and 2 million jobs ran [on 19 machines](../lab/benchmarks/README.md#forty-zones), with 1% loss, which the floor's own runs did not have. Both runs had seed 7102, 40 s at each rate, and no violation in 1,032,000 moves. Cells are handoff's p99, in ms.

| Moves a minute | 30,000 | 120,000 | 200,000 | 300,000 | 400,000 | 500,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 473059e2 | 393 | 433 | 499 | **1,347** | **533** | 499 |
| d2713013 | **583** | **771** | **567** | 486 | **581** | **600** |

**The floor of 400,000 is missed in both, and the second run missed promise 5 at 30,000.** But p99 does not follow the rate: nothing queued up at 500,000, where the median was 54 and 79 ms over.
The 1,347 came while the host withheld 3.1 of the sink leader's 8 cores, and the 771 while it withheld 4.6 from a machine with the busiest zone's replica. We made no run without loss, and none on quiet hosts.

## 200 zones

[They started](bugs/K26.md#in-050), in between 150 and 198 s.

## What stands in the way

1. **A leader on a starved host keeps its lead too long,** and all of its site's work waits. It explains most of the slow stretches above.
2. **A dead worker's large states** load at a fifth of the rate that the floor needs.
3. **A new leader is slow to reach 39 zones.** A killed zone leader's ten seconds had a p99 of 0.6 to 0.9 s. The handover back to it 24 s later, which spreads leaders over shared machines, had 1.3 to 1.5 s. Links that are dialled late are the suspect. The pause in moves was not measured.
4. **A takeover's burst at the sink** holds up every zone's moves for about a second.
5. **Standby copies are made slowly:** 500,000 jobs took 3.4 and 4.2 minutes, on a mostly idle machine. The copier takes 2 ms of each tick.
6. The sink logs each `GetTakenRecords` as an administrative call, with up to 16 KB of its arguments. Reading all records wrote 15,000 such lines.
