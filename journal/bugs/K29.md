# K29

**Open. Found by** a reader who listed every promise of the brief and the manual (a model).

**How it shows.** In 30 places the manual promised less than the brief, and in 24 it contradicted itself.

**Settled by fixing the code.**

| The two statements | Now |
| --- | --- |
| A schedule starts at the create, or at the first payment | [At the create](schedule-starts-at-first-payment.md) |
| No worker can pay early, or one that sends no hash can | [Such a worker is refused](K11.md) |
| A restored sink halts, or may first pay a step again | [It waits for its witnesses](K10.md) |
| Every call is safe to repeat, or a late copy may act | [A late copy is dropped or doubted](../final-answers.md) |

**Left to do.** The others have not been gone through one by one. Each needs a fix of the code, or a proof that the stronger promise cannot be kept. The wait for witnesses added two: after a cold start of the sink, a zone's jobs wait for that zone's replicas, and all wait for the database.
It has no test, since it is about what documents say.
