# Whom a failed request costs

## The problem

`custody deliver` took every request without an answer for the fault of some payment, and split it. Against a rate limit, that made more requests. Against a hang, each split cost a whole timeout. Against a refused copy, it did nothing.

## The rule

**A request with no answer costs only whoever is to blame.**

| To blame | Known by | What it costs | Where |
| --- | --- | --- | --- |
| This copy | No connection, a proxy's refusal, TLS, or status 401, 403 or 407 | The batch goes back whole. After 30 s the copy gives way | `Turn` |
| The bank | Status 429 or 503 | The batch goes back whole. `Retry-After` holds, the open requests halve, and small batches are spaced out | `Pace` |
| The size | Status 413 | Requests halve, even within a step | `Pace` |
| Some payment | Anything else, a hang, or a refusal of just that batch | The batch is split, in places that other steps do not need. Batches double again after eight answers in a row | `Lane`, `Patience`, `Refusals` |

## The choices

The numbers are of `DelivererTest`'s bank, in simulated time.

**A refusal can be false.** A firewall may answer 403 to one reference, and an endpoint may answer 503 when one payee's bank is down. Putting that batch back for ever would stop everything, which 0.5.0 did not. So while all is refused, every other request is a probe of one step.

| A batch is split after some refusals, each of which follows | Result |
| --- | --- |
| Any answer | Under a limit of two requests a second, sound batches were split by chance, and delivery was still 2,400 payments behind after 90 s |
| An answer, and no refusal of new steps | With three such refusals as the bound, chance still split some, and it was 5,300 behind |
| **An answer, and none to a batch that was refused** | It caught up under each of 22 limits, from 0.9 to 100 requests a second, or was catching up when the run ended. One odd payment holds the others up for about 20 s, and 200 among 2,000 for 60 to 80 s |

**A hang is hard to tell from a slow payee.** Closing every request that is much slower than the usual one would send a bank's slow payees through eight places, one at a time. So nothing is closed until some request has really timed out, and the longest recent answer sets the bar. With 200 of 2,000 jobs hanging, the others had caught up after 30 s.

**Only small batches are spaced.** A gap between all requests would leave a bank that refuses a few at random with two requests a second. The same spacing serves a bank that queues requests: once eight are open, small ones go an eighth of the usual wait apart.

**The lag of delayed jobs comes from the copy,** in each note, and is not logged. The sink would need an index by time. So it needs no format, and a copy of 0.5.0 reports none.

## Cost

- After an outage, the first full batch can come 2 s later than before, behind a probe.
- A bank that refuses some payments with 503 or 403 holds the others up for the times above. Release 0.5.0 split such a batch at once.
- While some payments hang, the bank may still be working on requests that were closed. So it can have more than 32 at once.
- With over four shards, each keeps fewer payments in memory. Sixteen could fill the heap before.

A fast bank gets payments no later. These are alternate runs of `ZONES=1 lab/benchmarks/delivery 4000 15`, on four cores of a busy machine. The full 20,000 a second was not run again.

| From the sink to the bank, ms | Before | After |
| --- | --- | --- |
| p50 | 147, 162 | 135, 158 |
| p99 | 253, 288 | 239, 272 |
