# client-keeps-dead-credentials

**Found by** the tester of clients (a model), by reading. Rank 3: the error was clear, and nothing changed.

**How it showed.** A Java client had the operators of two zones, and the first zone was written off. It could no longer ask the sink, which every move does.

**Cause.** At a site where it had no credentials of its own, it used its first, for ever.

**Fix.** It takes the first that has not expired and whose zone is not written off. It chooses again once every replica has refused its certificate.

**Test.** `CustodyClientTest.theFirstCredentialsGiveWayOnceTheirZoneIsWrittenOff`, which failed before the fix. Expiry has no test.

**Cost.** None. Calls that are open as the certificate is refused still fail.
