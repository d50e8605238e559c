# The upgrade reads big payments many times

**Found by** the tester of the operator's tools (a model). With steps of 1,000 effects, the copy read each 8.8 times, and paid nothing meanwhile.

**Cause.** It asked for 1,000 payments, logged the first 1 MiB, threw the rest away and asked again.

**Fix.** `Copier` logs all that it reads, and asks for as many rows as would fill an entry, going by the last ones. Each attempt begins with 16, so a query that timed out is not repeated at that size.

**Test.** `OldDatabaseTest.bigPaymentsAreReadOnce`, by PostgreSQL's own count.

**Cost.** None.
