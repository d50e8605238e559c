# K27

**Found by** the project's outside check, and judged by the tester who checked a record of requests (a model).

**How it showed.** With the sink's clocks skewed, `ENDED_EPOCH_PAYS_NOTHING` dated ten payments 7 to 139 ms after their moves' "done".

**Cause.** The check was wrong. It took a payment's date for the leader's clock, and corrected it by that leader's offset, but the sink dates by the majority's [calendar](../calendar.md). The tester read 91,877 heads straight after such answers, with no clock, and every one showed the epoch ended. Seven of the ten old payments stay undecided.

**Fix.** The check uses no clock. After every "done", "returned" or "retired" the client reads the job at the sink. Its head must have ended that epoch, and the final ledger may have no later step of it.
That is stricter in one way: an epoch that is still open fails the check even if it happens not to pay. It cannot see a fence that comes between the answer and the read.

**Test.** The check's doctor adds such a payment, which it must catch in every run.

**What did not work.** With `done-before-fence.patch` planted, a short run first failed five other checks, and not this one. No scene held that gap open: a zone that is cut from the sink relays through a peer, and a sink with no majority answers no read either.
A new scene moves a job while every zone is cut off from the sink. With it, this check catches that patch (one run).

**Cost.** One more read for each move.

**Two readers of the change** called it a fair exchange, and not strictly stronger, since the old check could see a payment in that gap when no clock was skewed.

## The long runs

This check held in both of the [runs with skewed clocks](#results-of-the-long-runs). Two others failed in the first, which had six cores that other work shared.

Five moves were answered up to 69 s late, after a restart of every site that itself took 36 s. The three that we traced were paying in later epochs within 10 s of it. The client had 7,836 calls waiting, and their answers came at the same pace from all three zones: 108, 109 and 107 in one span of 5 s, and 288, 288 and 281 in another.
So the queue was in the one thing that they share, which is the checker's process. We take the loosely dated records to have the same cause. The second run changed no option, and had priority for the cores.

0.3.0 had four runs, on 8 cores:

| Options | Commit | Faults | "Done" answers | Payments | Checks |
| --- | --- | --- | --- | --- | --- |
| `--patient` | 02210bc4 | 100 | 2,827 | 129,707 | All 71 held |
| `--skew LIB --shards 2` | 02210bc4 | 104 | 2,600 | 94,226 | All 73 held |
| `--from` a build of 5a3ab33f | 02210bc4 | 97, and 15 processes upgraded | 6,368 | 105,292 | All 70 held |
| `--patient --skew LIB --shards 2` | 172f00eb | 103 | 2,864 | 146,846 | 74 held, and **`ENDED_EPOCH_PAYS_NOTHING` failed** |

## Results of the long runs

Both runs had `--patient --skew LIB --shards 2`, on a 32-core machine that other work overloaded. They lose 1% of packets, and more in bursts.

| Commit | Faults | "Done" answers | Payments | Checks |
| --- | --- | --- | --- | --- |
| e209035e | 94 | 1,216 | 191,622 | 73 held. **`SETTLES_IN_30_S` and `CLOCKS_ARE_KNOWN` failed,** since the checker [fell behind](#the-long-runs) |
| a391e4de, with priority over that work | 99 | 1,313 | 181,824 | All 75 held |
