# A copy with a refused certificate kept its turn

**Found by** a tester (a model), on real processes. No release had `custody deliver`.

**How it showed.** Two copies ran, and the one with the turn had an expired client certificate. With TLS 1.3, no payment had reached the bank after 100 s. With TLS 1.2 the sound copy took over after 31 s, as the manual says.

**Cause.** In TLS 1.3 the client has finished its handshake and sent its request before the server judges its certificate. So about half of the refusals showed as a reset connection. That counts as a failed request, and each began the 30 s again.

**Fix.** Once a copy has failed to connect, only an answer from the bank stops that count.

**Not done.** A copy that only ever gets errors, such as status 500, still keeps its turn, and `status` fails. If it gave way too, each new turn would begin the search for a payment that makes requests hang again, and that search can take more than 30 s.

**Test.** `DelivererTest.itGivesWayThoughSomeOfItsAttempts…` failed before the fix.
