# A fair sink, and bursts of payments

**Problem.** In 0.3.1 all zones shared one queue at the sink, in order of arrival. Eight workers of one zone, paying payrolls of 1,000 effects, raised a quiet zone's p99 handoff from 318 ms to 1,025.
Three fixed windows also set the rate of a burst: 1 MiB in the sink's log, 1 MiB of a worker's periodic writes, and 32 MiB of its states.

The windows in the next table have since been [replaced](#the-rate-on-a-quiet-machine).

## The first design

| Part | Rule | Why |
| --- | --- | --- |
| `FairQueue` | Each zone has a queue for records, one for first payments and one for the rest. Busy queues get equal bytes | With turns of 128 KiB, a quiet zone would wait for every busy one. Here its small request goes next |
| `Payers` | A queue refuses more once its oldest request has waited 2 s | A worker takes a sink that is silent for 3 s as unreachable |
| `LogWindow` | 256 KiB to 4 MiB are in the log. It grows while commits take under 10 ms more than the quickest, and shrinks above 20 | Nothing overtakes what is in the log, so that is the delay that a flood still causes |
| `Proposals` | One entry may be in flight for each 3 ms of the round trip, from 4 to 16 | With four, a call at 30 ms would wait for a place |
| `WriteWindow` | A worker has 1 to 8 MiB unanswered in each line. It doubles while answers stay prompt | 1 MiB is about 6,000 writes. At 175 ms, 300,000 would take 9 s by arithmetic |
| `StepWindows` | A big worker's window is 1/32 of its room | 32 MiB is 1,800 states of the mix. At 175 ms, 300,000 would take 29 s by arithmetic |

Each queue's memory is bounded by `Allowance`, which always leaves room for another zone. Writes that await their Admit are bounded in the same way.

**Wrong guesses.** The first `LogWindow` measured the round trip again while its old queue was still draining, so it took that queue for distance. In `LogWindowTest`'s model, a commit then took up to 50 ms with a round trip of 1.
Ignoring those commits gave 44 ms, since the window still grew right up to the limit, and overshot. It now stops growing at half of the limit.
The first `WriteWindow` was simply 32 KiB for each millisecond of the round trip. That would have queued 8 MiB on a link that is long and narrow.

## Results

All are single runs on a busy machine.

**A noisy zone,** as above. The two builds ran side by side, on six cores each. The two quiet zones shared one core, so their moves are slow even in the calm.

| | Quiet zone's lateness, p50 / p99, ms | Its moves, p50 / p99, ms | All zones' steps a second |
| --- | --- | --- | --- |
| Calm, 0.3.1 | 52 / 106 | 275 / 515 | 204 |
| Calm, now | 55 / 110 | 267 / 529 | 203 |
| Flood, 0.3.1, two runs | 130 / 540; 493 / 734 | 492 / 768; 526 / 830 | 794; 717 |
| Flood, now, two runs | 109 / 436; 102 / 339 | 346 / 587; 224 / 419 | 601; 642 |

Moves are now about as quick as in the calm. **Payments are still delayed,** and we have not found out where. The flood's own rate fell by 15 to 30%.

**A stretched sink gained nothing.** One worker paid as fast as it could.

| Round trip inside the sink, ms | Payments a second, 0.3.1 | Now |
| --- | --- | --- |
| 2 | 118,000 | 99,000 |
| 30 | 82,000 | 72,000 |
| 60 | 59,000 | 44,000 |

The builds had different cores under uneven load, so this may be noise, or a real loss. It needs a quiet run, with several workers.
Our guess is that the worker's window stays at 1 MiB. A batch that must wait for a reading of the clocks takes two of the sink's round trips, and so never counts as prompt. Jitter of over 10 ms may also keep `LogWindow` below the old 1 MiB.

**A cut-off.** The scenario `cut-off` with seed 7 and 20,000 jobs, but with its due jobs of 256 bytes raised until 300,000 fall due. The sink was 175 ms away, and the cluster had 20 cores.
All had paid 7.8 s after the instant, in the middle of a drain of 312,500 jobs, and every promise held. The floor is 10 s, and the target of 3 s is missed.
It has not run with 300,000 states of the full mix, nor on 0.3.1.

## The cost of a periodic payment

50,000 jobs of 256 bytes paid as fast as they could, on 6 cores. Both builds reached about 126,000 a second.

| µs of CPU for a payment | 0.3.1 | Now |
| --- | --- | --- |
| Worker | 14.0 | 9.1 |
| Of that, the collector | 6.1 | 1.7 |
| Sink's leader | 12.4 | 13.4 |
| Sink's follower | 7.6 | 7.1 |

The worker computed up to 20,000 steps while it could send only 6,000. The rest outlived young collections. It now computes no more while a batch waits for the window, and its young generation may grow. The two were not timed apart.

**The sink's payment is no cheaper, and a job's memory is unchanged.** A profile shows where to go next:

- On a follower, 31% is RocksDB's writer, flushes and compactions, and 22% is applying. Each payment rewrites its job's row of the last payment. That row could be rebuilt from the ledger's tail, but snapshots, backups and the cache's evictions all read it.
- A follower allocates 2.7 KB for a payment, and the leader 4.6 KB. The Java code for it is flat.
- At a zone's usual 833 payments a second, the payment's own code is about a tenth of a worker's CPU. UDP is 35%, and the compilers 29%. A zone sees only one checkpoint in 100 payments.

## The rate on a quiet machine

**Problem.** The runs above suggested that the sink had lost 12 to 25% of its highest rate.

**The roofline,** for payments of 175 bytes on the wire:

| Limit | Payments a second |
| --- | --- |
| A link of 1 Gbit/s, less headers and parity | 630,000 |
| A link at its first pace, 200 Mbit/s | 140,000 |
| The leader's loop, at 3.1 µs a payment | 320,000 |
| The leader's UDP thread, or any one of a worker's three busy threads, at 2.0 to 2.2 µs | 450,000 to 500,000 |
| Six cores for the three replicas and the worker, at 31 µs in all | 190,000 |

No thread was over 70% busy, so we logged the windows and the time in each stage. There were four causes.

1. **`LogWindow` stayed near 300 KiB,** where 0.3.1 had 1 MiB. It compared commits of 100 KiB with the quickest commit, which was of a tiny request. So it took a request's own work for a queue.
   It no longer learns from commits. It is 512 KiB, plus 48 KiB for each ms that a majority takes to answer a reading of the clocks. Small requests have 256 KiB more.
2. **`WriteWindow` never grew in a cut-off.** It kept the quickest answer of its stream for ever, and a drill gives its links their delay only after set-up. So every later answer looked late. A real route can grow longer too.
   It now forgets old round trips. It grows unless an answer takes two round trips and 130 ms, up to what the link's length needs.
3. **A third of a busy worker's CPU was its collector,** since its heap could not grow for frequent pauses. It now can.
4. **A replica [practises](move-cost.md) for its first 50 s,** and under a flood that and the compiler take most of a core. The earlier runs all fell in that time. This is unchanged.

Each row is three alternating runs on an otherwise idle 32-core machine. One worker pays for 50,000 jobs as fast as it can. Other clusters of the same run had the other cores.

| Thousands of payments a second | Before | After |
| --- | --- | --- |
| 10 cores, cold: a fixed `LogWindow` of 1 MiB, with replays' fingerprints | 111, 120, 114 | 126, 122, 126 |
| 10 cores, cold: the worker's heap alone | 111, 120, 114 | 121, 157, 158 |
| 16 cores, 33 to 41 s after the start: 0.3.1 against everything | 158, 169, 174 | **168, 160, 155** |
| 16 cores, 49 to 57 s after the start: the same | 171, 187, 185 | 206, 224, 217 |

The second row's later runs had quieter neighbours, so they overstate the gain. The worker's CPU for a payment went from 10.4 to 12.1 µs in 0.3.1 to 7.0 to 9.7.
**A warm sink is 17% faster than 0.3.1, at two thirds of its loop's limit. A cold one is about 5% slower.** Its own CPU for a payment is unchanged, at 10.5 µs on the leader. The stretched sink has not been run again.

### The trade-off with fairness

Eight workers flood a cold sink on four cores with payrolls. The quiet zones have four cores of their own. With one core for them, as in the first runs, that core was 95% busy and added to their lateness.
Lateness includes up to 50 ms of the worker's own rounding.

| Three runs each | The flood's steps a second | Quiet payments' p99 lateness, ms | Quiet moves' p99, ms |
| --- | --- | --- | --- |
| The first design, on a fuller machine | 609, 723, 691 | 189, 161, 171 | 170, 216, 164 |
| A window of 1 MiB, alternating with that | 707, 733, 741 | 196, 256, 242 | 246, 389, 321 |
| 0.3.1 | 965, 1,140, 1,137 | 368, 377, 397 | 224, 194, 169 |
| **A window of 512 KiB,** alternating with that | 888, 753, 864 | 152, 210, 168 | 233, 263, 193 |

Later in the same runs, 1 MiB gave the flood 36 to 60% more. But it nearly doubled other zones' handoffs, so we kept 512 KiB. The loser is the commit before "Keep half as many payments in the log".
**Against 0.3.1, quiet payments are half as late, quiet moves are no quicker, and a flood of payrolls is a quarter slower.** We take what remains to be the leader's collections, which use a quarter of a core. Effects that stayed encoded from the socket to the ledger would remove most of that garbage.

### The cut-off, and a wrong guess

`cut-off` with seed 7 ran with all of its 300,000 due jobs in their full mix, and a tenth of its other jobs, on 20 cores of a busy machine. Every promise held in each run.

| One run each | All had paid after |
| --- | --- |
| A fixed `LogWindow` of 1 MiB, and the old `WriteWindow` | 4.7 s |
| A `WriteWindow` that could shrink to 128 KiB | **22.9 s** |
| The windows that were kept | 4.3 s. The floor is 10 s, and **the target of 3 s is missed** |

We first took the window's failure to grow for too strict a threshold. We also let it shrink to 128 KiB, so that less of a flood would wait at the sink, parsed. With the stale round trip it then shrank all the way.
Its floor is 1 MiB again. The runs against 0.3.1 above had the lower floor, so the quiet zones may now fare somewhat worse than they show.

### Not built

| Option | Why not |
| --- | --- |
| Read writes in place, with no objects | The profile allows about a tenth of a payment's CPU |
| Hold back the rows of last payments | It saves work only for jobs that pay many times a minute |
| Make receipts off the loop | A tenth of the loop, which is not yet the limit |
