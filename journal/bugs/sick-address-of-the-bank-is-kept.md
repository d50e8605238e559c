# A sick address of the bank is kept

**Open.** Found by the tester of the fixes to delivery and queries (a model). Rank 3.

**How it shows.** The bank's name has two addresses, and the one in use starts to answer 503 to everything. In 70 s the other got nothing.

**Cause.** `HttpBank` calls an address good after any reply, and keeps its connections.

**Left to try.** Only a 200 makes an address good. After a 5xx or a timeout, close that connection and forget the address.
