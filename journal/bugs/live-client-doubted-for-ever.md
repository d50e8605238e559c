# live-client-doubted-for-ever

**Found by** the tester of the later fixes to calls (a model). Rank 2. It was never released.

**How it showed.** With no fault, one client reopened a zone, and a long-lived Java client later made the same call. Through `exchange` it was refused for as long as its connection lasted. Through `reopen()`, followed at once by `closeToArrivals()`, both succeeded and the zone ended open.

**Cause.** The [fix of a late copy from another client](late-copy-outlives-its-client.md) turns that one call away, until it comes again with the same id. `exchange` returned the refusal, and its caller's repeat had a new id. And the calls behind a doubted one are served meanwhile.

**Fix.** The leader turns away the doubted call and all behind it, until a message has a higher stream number. Only a client that has heard the refusal sends that, so it shows that what follows is new.
The Java client sends nothing until its last call has been refused too, and then sends them all again in order, `exchange` included. The leader no longer keeps a table of ids.

**The same mistake elsewhere.** On a new stream, the client sent the calls that were made while it had none before the unanswered older ones. 0.3.0 has the same code. It now lines them up in one place, for both cases.

**Tests.** `PlainGrpcIT.aCallDoesNotOvertakeAnEarlierOneThatWasDoubted` and `norDoesOneOfTheJavaClient`, and in `CustodyClientTest` `callsThatAreTakenForLateCopies…`, `aCallThatIsDoubtedAgainAndAgain…` and `aCallThatWaitsForALeader…`. All failed before the fix.

**Cost.** A doubt delays the client's other calls to that site by a round trip. A caller that keeps making the same call faster than that could hold them up without end, so a call that is still doubted after a tenth of its timeout is refused.

**Turned down.** Ending the stream, as for a session that names no client, also keeps the order. But every open call would then have a copy that may have acted, so a plain "no" would become "unknown" with no fault.

**Not changed.** A call that is put off for overload can be overtaken, as in 0.3.0. Holding the rest behind it would let one full queue stop every other call. The manual says so.
