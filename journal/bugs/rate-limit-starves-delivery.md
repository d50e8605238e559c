# A bank's rate limit starves delivery

**Found by** the reviewer of our assumptions about other systems (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The bank takes 20 requests a second, which is room for 20,000 payments, and answers more with status 429. 5,000 jobs make 500 payments a second. After an outage of 20 s the bank got about 21 payments a second, with no sign of recovery in 90 s. Restarting `custody deliver` does not help. `status` only warns, since its lag leaves out delayed jobs.

**Cause.** `HttpBank.exchange` takes every status but 200 for one that a payment may have caused, and never reads `Retry-After`. So `Poster.onResult` shrinks the batch at each 429, down to one step, which needs still more requests. Each success ends the backoff, and an answered job's next step is posted at once, so batches never join again.

**Fix.** A batch that gets 429 or 503 goes back whole, and the pace slows. The lag counts delayed jobs. See [whom a failed request costs](../failed-requests.md), which has the cost.

**Test.** `HttpBankTest.aRateLimitIsBlamedOnNoPayment` failed before the fix. `DelivererTest.aRateLimitBlamesNoJobAndDeliveryCatchesUp` shows the recovery, under six limits.
