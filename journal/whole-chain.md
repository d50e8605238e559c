# Checking the whole chain

**Problem.** A receiver must know that a Seal comes at the end of a true chain. The obvious way is to send the chain and
check it, which costs more with every hop. R10 checks only the Seal, since the sink has checked each earlier link once.
Both designs were built and run through the same drill.

## The other design

It is commit 3b9bddf, on top of 390f889. It is in the history and not in the tree. Each envelope carries every record of
its job. Each of the receiver's replicas checks the proofs, the signatures and the succession, aborts if any fails, and
stores the chain for the next hop. Its `WholeChainTest` shows that an altered or missing part is refused.

We gave it what advantages we could:

- A zone proves its own records anew in one bundle once it has four. So signatures grow with the zones visited, not with hops.
- The check runs off the loop, and a long chain takes the bulk lane.
- It knows only each zone's newest roster. A real one would carry and check the old ones too.

Making 5,000 hops this way is quadratic. So the drill's set-up hops carry no chain, the last but one carries its sender's
records unchecked, and the last is checked in full. So is every measured hop.

## Side by side

```sh
git checkout 3b9bddf   # or 390f889
./custody scenario chain-growth --zones 5 --jobs 51 --per-minute 1200 --seconds 60 |
  CUSTODY_JAVA_OPTS=-XX:TieredStopAtLevel=4 ./custody drill -
```

Seventeen jobs of each age tour three zones that are new to them, over round trips of 51 to 230 ms, amid 20 other moves
a second. The flag gives back the optimizing compiler, without which hashing is slow. Each design had one run, with all
23 processes on 3 cores of a busy machine, and the drill's checks passed in both.

| Handoff (ms) | Moves | Seal only: p50 | worst | Whole chain: p50 | worst |
| --- | --- | --- | --- | --- | --- |
| 0 hops | 51 | 206 | 319 | 211 | 436 |
| 1,000 hops | 51 | 201 | 272 | 193 | 374 |
| 5,000 hops | 51 | 195 | 257 | **346** | **698** |

| Over all 1,362 moves | Seal only | Whole chain |
| --- | --- | --- |
| p99 handoff | 431 ms | 575 ms |
| CPU, all processes | 79 s | 121 s |
| Largest replica | 523 MiB | 793 MiB |
| Growth of the zones' directories | None: a compaction outweighed it | 565 MB |

At 5,000 hops the whole chain adds 135 ms to a new job's median and breaks the 500 ms floor, with under one such move a second.
**At 1,000 hops it does not show in the median**, where we expected it to. A move also waits for the sink, whose round trip
is the longer one on two legs of the three, and that hides up to 96 ms.

These figures overstate what a real machine would add to one move. A zone's three replicas competed for the cores, and the
tour's zones compiled the check while they were measured. A second scenario, with no link delay and a warm-up for that code,
told nothing: the cores were starved, set-up took three times as long, and the whole chain's medians were 480, 389 and
852 ms. Its checks passed, and we stopped its twin during set-up.

## The least that it could cost

`WholeChainBenchmark`, last at 390f889, timed the check alone on real lineages: the median CPU time of 201 warm rounds, with
shared proofs and with signatures already checked.

| Hops | Records | Bytes | CPU (ms) |
| --- | --- | --- | --- |
| 0 | 1 | 862 | 0.01 |
| 1,000 | 2,001 | 383,559 | 4.1 |
| 5,000 | 10,001 | 1,655,937 | 19.0 |

That is on each of the receiver's replicas, beside 0.7 ms for a whole drained move on all machines together. One
thread could admit about 50 of the oldest jobs a second. The bytes are worse: 500 such moves a second would need
6.6 Gbit/s, and each would outgrow a long link's TCP window, which the drill's proxies hide.

## R10 at full length

`custody scenario chain-growth` with no options makes 600,000 real hops. Then jobs of each age tour five new zones side by
side, so the machine's load (140) falls on all alike.

| Hops | Moves | Handoff p50 (ms) | p99 (ms) |
| --- | --- | --- | --- |
| 0 | 500 | 337.6 | 560.6 |
| 1,000 | 500 | 336.7 | 562.7 |
| 5,000 | 500 | 338.3 | 564.3 |
