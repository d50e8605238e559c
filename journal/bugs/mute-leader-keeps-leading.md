# mute-leader-keeps-leading

**Found by** the tester of clients' histories (a model). The packets from the sink's leader to other sites were dropped, while it still received theirs. It led on, and nothing was paid or moved for as long as that lasted.

**Cause.** `Hearing` counted any message that arrived as being in touch with its site, and over QUIC a caller goes on sending into a silence.

**Fix.** A message counts only while its connection's far end confirms what this end sends. The carrier knows that already, so the protocol is unchanged. TCP needs no such check, since it soon stops sending to an end that it cannot hear.

**Test.** `HearingTest.aCallerThatCannotHearUsIsNotHeardThoughItsMessagesArrive` failed before the fix. In the script the move is done during the cut.

**Cost.** None that we measured. The handover begins about a second later than in a cut both ways, since the link must first fall silent.

**The tester of the fix** (a model) found nothing here. A mute leader with no UDP handed over within 3 s, and a whole sink that was mute to one zone's workers had no election in 48 s.
