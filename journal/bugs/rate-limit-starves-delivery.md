# A bank's rate limit starves delivery

**Open.** Found by the reviewer of our assumptions about other systems (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The bank takes 20 requests a second, which is room for 20,000 payments, and answers more with status 429. 5,000 jobs make 500 payments a second. After an outage of 20 s the bank got about 21 payments a second, with no sign of recovery in 90 s. Restarting `custody deliver` does not help. `status` only warns, since its lag leaves out delayed jobs.

**Cause.** `HttpBank.exchange` takes every status but 200 for one that a payment may have caused, and never reads `Retry-After`. So `Poster.onResult` shrinks the batch at each 429, down to one step, which needs still more requests. Each success ends the backoff, and an answered job's next step is posted at once, so batches never join again.

**Left to try.** No fix has been tried. Blame no payment for 429 or 503, and put the batch back whole. Hold every lane until `Retry-After`, with a cap. Halve the open requests at each such answer, and raise them slowly. During a backlog, gather for a few milliseconds before posting a small batch. Count the oldest delayed step in the lag.

**Test.** `HttpBankTest.aRateLimitIsBlamedOnNoPayment` is marked as a known bug. It shows the first cause only, and not the starving.
