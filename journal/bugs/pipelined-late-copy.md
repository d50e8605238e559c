# pipelined-late-copy

**Found by** the tester of the later fixes to calls (a model), by reading. Rank 1, and narrow. It was shown in tests, and not on real processes.

**How it shows.** An HTTP caller sends two requests without waiting, both are held up, and it repeats them on another connection. When the old ones arrive, the second is obeyed again.

**Cause.** The [guard against late copies](../final-answers.md) took each request to be newer than the last answer on its connection. Nothing shows that a caller has read an answer.

**Fix.** A request is as old as its connection, as over gRPC. The 307 that asks for a repeat ends that connection, and what waits behind it is dropped.

**Tests.** `HttpListenerTest.anAnswerDoesNotShowThatTheNextCallWasSentAfterIt` and `aDoubtedCallEndsItsConnection…`. Both failed before the fix.

**Cost.** Such a repeat needs a handshake. A caller with a pool of old connections may be asked once on each.

**Turned down.** Noticing requests that arrive before the last answer misses a proxy that delivers them apart. A token in `Location` would fail callers that take only the address from it.
