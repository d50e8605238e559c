# client-keeps-dead-credentials

**Found by** the tester of clients (a model), by reading. Rank 3: the error was clear, and nothing changed.

**How it showed.** A Java client had the operators of two zones, and the first zone was written off. It could no longer ask the sink, which every move does.

**Cause.** At a site where it had no credentials of its own, it used its first, for ever.

**Fix.** It takes the first that has not expired and whose zone is not written off. It chooses again once it has no stream and a replica has refused its certificate.

**What failed.** The first fix waited for *every* replica to refuse it. A later tester of clients (a model) let a certificate expire while one of the sink's followers was down, and every call failed until that was back.

**Test.** `CustodyClientTest.theFirstCredentialsGiveWayOnceTheirZoneIsWrittenOff` and `deadCredentialsGiveWayWhileSomeReplicasAreDownToo`, each of which failed before its fix. Expiry has no test.

**Cost.** None. Calls that are open as the certificate is refused still fail.
