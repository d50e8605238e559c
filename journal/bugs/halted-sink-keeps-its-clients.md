# A halted sink kept its clients

**Found by** the [tester of delivery](../testers/0.5.0-delivery.md) (a model), in three runs of three.

**How it shows.** Freeze the sink's replicas, claim their log, and let them run again, so that they halt. Recover the sink. A `custody deliver` whose federation file nobody updates stays with the halted replicas, and posts nothing. The manual says that a Java client learns of new replicas within 15 s. This one had not after 50 s, and did within 2 s once the old replicas were stopped. It also does if it gets the new file. `status` fails meanwhile, and no payment is lost.

**Cause.** `SiteNews.nextToAsk` asks only the sites to which the client is connected, and opens another stream only if there is none. A halted sink answers, and does not know its successor.

**Fix.** A client with no stream to a zone opens one. `CustodyClientTest.aClientThatCallsOnlyTheSinkAlsoAsksAZoneForNews` failed before that. On real processes, delivery now resumed within 4 s while the halted replicas ran (one run).
