# A drain's Seal logs only the state's hash

**Problem.** In a drain, all replicas together wrote 8.4 bytes for each byte of state. The sender's three wrote 3.6 of those, for states that they erased a second later. A sick zone's disk was therefore on the path of its own evacuation.

**Design.** The rule is R18 in [the protocol](../docs/protocol.md#the-rules). The sink's receipt already proves the state's hash, and the zone's older state can replay to it. So the newer state is data that can be computed again.

| Question | Options | Choice |
| --- | --- | --- |
| Where does the state wait for its verdict? | On the heap: the prototype's leader had eight full collections in a fifth, where it had had two or three. Nowhere: each lost or refused envelope becomes a Return and a replay, just when the receiver is overloaded | In pooled pages off the heap. That costs one copy, about 0.2 ns a byte |
| What does an Abort return? | The prototype replayed. A tightened policy or a cancel would then fail any job whose replay is faulty | The leader logs the state first, so only a change of leader makes jobs replay |
| In which of the log's lines does that state go? | The ordered line would hold up every other command behind as much as 128 MiB. Putting the settlement in the bulk line too would let a takeover or a restore overtake it | The state goes in the bulk line, and the verdicts are judged afresh once it is applied |
| What bounds the memory? | Stopping the drain would let one cut link stall the others | Past 128 MiB the drain logs its states, as before |
| Which states? | Small ones gained nothing in the prototype, and are 70% of the jobs | Those of 4 KiB or more, which are 95% of the mix's bytes |

## What assumed that a Seal's hash is its stay's

| Place | Finding |
| --- | --- |
| T12, a move to a standby that has a copy | It compared the copy with the stay, so it would have sent no state, and lost a round trip. Fixed, with a planted bug |
| T13, the copy that a sender keeps | It is the stay's state, under its own step and hash, which the ledger or the Create proves. It is now up to 100 steps older |
| `code drop` | It goes by the holder's stored step, and by its standby's copy. Until a new holder has made its copy, a takeover may use an older one, and fail the job if that needs a version whose jar is gone. That was already so for the copy at the sender's standby |
| Z4, a recovery | It reads only the stay, and reclaims forgotten Seals with no state. No change |
| S7, steps reported to a recovered sink | The zone reads each Seal's own step. It no longer knows that step's due time, which the receiver does |
| R5, an early start | Only an Admit starts early, and it has the newer state |
| A drain's count of bytes | It would have counted the older state. The transfer's row now has the size |

Half of the simulator's jobs now have states of 4 KiB, live jobs and versions included. Its seeds must reach both a lost state and one that is stored after an Abort.

## Measurements

The prototype, on d0b71365, took the sender's writes from 3.6 bytes a byte to 0.6, and its three replicas' CPU from 30 to 34 ns a byte to 20 or 21.

The runs below are of `evacuation --jobs 110000 --seconds 22`, which is 1.9 GB and a little over half of a fifth, on 32 cores of an AMD EPYC. The promises held in all. Each run's check overlapped the next one's set-up.
Stops and other moves are p99, in ms over their floors. CPU is of the drain's time, in ns a byte, and includes the 30,000 other moves a minute.

**This change and [purge slots](purge-slots.md),** with the same JVM flags, in one run each on seed 6301:

| | Share, % | Stops up to 256 KiB; at 4 MiB | Other moves | Written: the sender; all | CPU: the sender's replicas; all | Disk, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 9e40831e | 68 | 388; 660 | 349 | 3.4; 7.4 | 44; 182 | 930 |
| With both | 72 | 263; 455 | 201 | 0.4; 5.1 | 30; 166 | 609 |

The writes and the sender's CPU are this change's gain. These drains ended before 9e40831e's first purge, so they cannot show the slots' gain.

**With [the new collector flags](collectors.md) too.** These ran in turn, on seeds 6311 to 6313. 9e40831e had its drill's own flags, and 418ff788 those that ship. A local switch kept 418ff788 from sending states ahead.

| | 9e40831e | 418ff788, stopping jobs first | 418ff788, sending ahead | Floor |
| --- | --- | --- | --- | --- |
| Share, % | 56, 66, 63 | 52, 69, 69 | 67, 71 | 75 |
| Stops up to 256 KiB | 382, 270, 271 | 400, 235, 247 | 196, 181 | 200 |
| Stops at 4 MiB | 422, 417, 543 | 487, 320, 554 | 149, 90 | 200 |
| The latest payment, ms late | 573, 477, 496 | 499, 495, 522 | 716, 412 | 1,000 |
| Other moves | 274, 130, 141 | 253, 175, 168 | 186, 130 | 150 |
| Bytes written for a byte | 7.3, 7.5, 7.4 | 4.9, 4.9, 4.7 | 4.6, 4.8 | 5.5 |
| CPU of the sender's replicas | 52, 47, 47 | 40, 32, 32 | 33, 32 | |
| CPU of all processes | 227, 194, 192 | 208, 169, 168 | 176, 168 | 50 |
| The sender's longest pause, ms | 198, 123, 119 | 34, 20, 19 | 24, 21 | |
| Its peak memory, MiB | 1,044, 1,046, 1,056 | 787, 788, 784 | 858, 851 | |
| Disk, MB/s | 796, 573, 494 | 191, 562, 590 | 496, 873 | |

The host withheld 400 s of CPU during the first five runs. By their CPU a byte, the first of each of the first two columns suffered most.

**Stopping jobs first meets the floors for writes and lateness, and misses those for the share, stops, other moves and CPU.** Other moves were slower than on 9e40831e in the two quiet pairs. We suspect G1's more frequent pauses at the receivers, and did not trace it.
A drain this short understates the share, since its start and its end weigh more. No run was of a whole fifth.

One drill on real processes killed and paused the sending leader in mid-drain. It also killed a receiver's leader and the sender's worker, cut a link and cancelled the drain. The promises held.
So they did in 500 seeds with extra drains and elections, of which 185 lost an unstored state with its leader.
