# Only the first of the bank's addresses is tried

**Open.** Found by the reviewer of our assumptions about other systems (a model), and shown on real processes of 0.5.0. Rank 3.

**How it shows.** The bank's name has two addresses in a fixed order, and the first refuses connections. Two copies of `custody deliver` took three turns in 75 s, and delivered none of 1,550 payments. `status` reports the lag, and "cannot connect to the bank".

**Cause.** `HttpBank` uses the JDK's HTTP client, which takes only a name's first address.

**Left to try.** No fix has been tried. Use Apache's client, which Custody already ships, and which tries each address. Until then, give the endpoint a name with one address, such as a load balancer's.

**Test.** None. It needs a name with two addresses, and the JDK's resolver is set once for a whole process.
