# Leads about links

The tester of links (a model) noted these in 0.3.0, and had no time for them. Runs on processes were made once each.

| Lead | Result | Where it is shown |
| --- | --- | --- |
| A big state never crosses gRPC on a long, lossy link | Not so now. With 340 ms, 3% loss and Reno as the default, 4 MB crossed once, in 13 s. That kernel has no CUBIC | On processes |
| Workers' copies keep a crowd alive | [Fixed](payments-never-recover-from-a-cut.md), and so were [zones'](busy-zones-copy-their-advances.md) and [others](copies-behind-their-originals.md). Forty workers were run only in simulation and in `bad-day` | `CodedLinkTest.aCrowdBreaksUpOnceItsBacklogsAreOver` |
| A long link that was narrow stays slow past promise 4 | True, and fixed in [K20](K20.md) | `RecoveryTest.aLongLinkThatWasNarrowIsUsedAgainInTimeForPromise4` |
| A policer on UDP is worse than a block | True, and [fixed](udp-policer-holds-a-link.md) | `CarriersTest`, and on processes |
| Half-arrived messages hold all the room | True, and fixed in [K20](K20.md) | `RecoveryTest.halfArrivedMessagesLeaveRoomForOlderOnesThatWereLost` |
| Duplicates and reordering | Duplicates change nothing. Reordering cut the pace, which K20 fixed | `CarriersTest.damagedReplayedAndInventedPacketsChangeNothing`, `RecoveryTest.reorderingIsNotTakenForAnOverflow` |
| Flapping and pauses | Held. A zone's link to the sink was down for 3 s in every 4, ten times, its relay's three times, and the relay's leader was paused. All 1,500 moves were done before the last heal | On processes |
| A restart on the same port | Held | `SharedConnectionTest.aReplicaThatRestartedUnseenIsDialledAgain` |
| Roles over QUIC | Held. Twelve kinds of certificate opened the streams of a zone and the sink, and sent calls of every kind in a session, over both carriers. All 880 pairs ended alike, 353 of them denied. Only reflection differs: over QUIC, where no client asks for it, it closes the caller's connection | On processes |
| A flood of dials | It wasted a starved replica's work: see [K26](K26.md) | `InboxTest` |
| Netty's and quiche's source | [Read](../assumptions.md#nettys-quic-codec) | |
