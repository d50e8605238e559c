# half-announced-zone-takes-no-policy

**Found by** the tester of [the fix for a new zone's policy](new-zone-takes-no-policy-until-it-is-announced.md) (a model), on real processes, in two runs of two. [One of our fixes](cold-zone-confirms-a-policy.md) caused it.

**How it shows.** One zone's operator has announced a new zone, and the sink's has not. The new zone refuses `policy set`, saying that it may be running on a backup. Once the sink knows it, it admits a job that the rule would have forbidden.

**Cause.** A zone counted as new only while no peer had sent it an advert, and it had not changed its keys.

**Fix.** A zone is new until a shard has given it a mark, or it has a record. So only the sink's announcement matters, and after that the zone can compare. A new zone first waits for the other sites as any cold zone does, so a backup of that age finds out if it can.

**Tests.** `NewZoneTest` plays all 120 orders of telling a peer, telling the sink, restarting, changing keys and setting a policy. Thirty failed before the fix, as did its two cases of a zone that only looks new.

**Cost.** `policy set` takes 4 s in a zone that the sink does not know. A backup from before the announcement has the same bytes, so it takes a policy too if nobody shows it its loss in that time.

**Turned down.** Going by the sink's answer that it does not know the zone. A sink that is down or out of reach gives none.

No tester has tried the fix.
