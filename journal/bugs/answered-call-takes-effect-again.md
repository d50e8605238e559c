# answered-call-takes-effect-again

**Found by** the tester of clients (a model).

**How it showed.** A client was cut from its zone for 4 s. Seconds after two calls had both been answered, the first ran again: a residency rule reverted, a closed zone opened, and a refused job was made.

**Cause.** The client repeated the call on a new connection, and its kernel later delivered the copy on the old one. The leader could not tell that from a new call.

**Fix.** The Java client numbers its streams, and the leader ends an older one. Any other caller is asked to repeat a call that may be a late copy. [An answer is final](../final-answers.md) has the design, and the table of every call.

**Test.** `PlainGrpcIT` sends the late copy on a session, with and without numbers, as a unary call and over HTTP. `ClientStreamsTest`, `AnsweredCallsTest` and `CustodyClientTest.eachMessageNamesItsClientAndStream` cover the parts.

**Cost.** Two added fields. Callers without the Java client get an occasional `UNAVAILABLE` or 307 from the leader itself.

**What its tester found.** The first landing fenced only numbered streams, and the tester of the fix (a model) showed the bug again over HTTP, unary gRPC and a plain session. The guard for other callers had been written by then, and ends all three.
