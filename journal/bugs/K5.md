# K5

**Found by** a reader of the project's own records (a model), in [assumptions.md](../assumptions.md).

**How it showed.** By reading: gRPC ends a stream whose message does not parse from the network's thread, in a way that its own source calls not thread-safe, while the leader may be sending on it. The race itself was not reproduced. What showed was that such a stream ended with no word of the cause.

**Cause.** The parser threw inside gRPC.

**Fix.** A stream's parser gives a stand-in for such a message, and the loop ends the stream like any other that breaks a rule, with `INVALID_ARGUMENT`.

**Test.** `PlainGrpcIT.aMessageThatDoesNotParseEndsItsSessionWithTheCause`, which failed before the fix.

**Cost.** None.
