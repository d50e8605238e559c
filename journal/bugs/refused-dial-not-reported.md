# refused-dial-not-reported

**Found by** the fixer of flaky tests (a model), from `SiblingSocketsTest.aReplicaThatIsDownIsReported`, which failed 26 times in 480 on a busy machine.

**How it showed.** A dial to a replica that was down was not reported as refused. By reading, the replica still saw the socket close and dialled again, so only its log was poorer: "the socket has closed" stood for "Connection refused".

**Cause.** The dialling thread added its listener after it had asked for the connection. If the refusal came first, Netty closed the socket and took its handlers away before the listener ran.

**Fix.** The listener is added before the call. The other dials add theirs on the socket's own thread, or do not need its handlers. It cost nothing, and nothing else was tried.

**Test.** `SiblingSocketsTest.andSoIsARefusalThatComesBeforeTheDiallingThreadRunsAgain` holds the dialling thread until the socket is gone, and fails without the fix. The first test then passed 480 times in 480. No tester has tried the fix.
