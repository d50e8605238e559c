# A refused takeover takes jobs

**Found by** the tester of the core (a model).

**How it showed.** Of three shards, two heard the zone and one did not. The order failed as a refusal, and 10 of 30 jobs were taken over.

**Cause.** `Takeover.order` threw the first shard's failure as it was.

**Fix.** The order is [one operation](../what-a-refusal-means.md) over all shards.

**Test.** `RefusalsTest`.
