# Only the first of the bank's addresses is tried

**Found by** the reviewer of our assumptions about other systems (a model), and shown on real processes of 0.5.0. Rank 3.

**How it shows.** The bank's name has two addresses in a fixed order, and the first refuses connections. Two copies of `custody deliver` took three turns in 75 s, and delivered none of 1,550 payments. `status` reports the lag, and "cannot connect to the bank".

**Cause.** `HttpBank` uses the JDK's HTTP client, which takes only a name's first address.

**Fix.** `HttpBank` uses Apache's client, which tries each address. The one that last replied comes first. See [whom a failed request costs](../failed-requests.md), which has the cost.

**Test.** `HttpBankTest.eachAddressOfTheBankIsTried`. The old client took no resolver, so only the tester's script was seen to fail.
