# `status` missed the bank's answers in a stranded job's inbox

No release had it.

**How it showed.** The bank rejected a payment, and the answer waited in the job's inbox. The job's zone was then written off. `custody delivery answers` listed the answer as kept, but `status` and the alert did not count it, so nobody might have refunded the money.

**Cause.** A write-off changes no job's row. The list and `dismiss` each worked out for themselves that the job was stranded, and the count could not.

**Fix.** The sink keeps those answers when it applies the write-off, as it does when a job retires. It does the same when a later record strands a job. The two special cases are gone.
That reads every open answer once for each write-off. We rejected a count by the leader, which would have read them again after each dismissal.

**Test.** `DeliveryTest.soIsOneInTheInboxOfAJobThatAWriteOffStrands`.
