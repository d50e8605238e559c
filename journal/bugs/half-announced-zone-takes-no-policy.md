# half-announced-zone-takes-no-policy

**Found by** the tester of [the fix for a new zone's policy](new-zone-takes-no-policy-until-it-is-announced.md) (a model), on real processes, in two runs of two. [One of our fixes](cold-zone-confirms-a-policy.md) caused it.

**How it shows.** One zone's operator has announced a new zone, and the sink's has not. The new zone refuses `policy set`, saying that it may be running on a backup. Once the sink knows it, it admits a job that the rule would have forbidden.

**Cause.** `GovernanceDesk.mayTakePolicy` guesses that a zone is new only while no peer has sent it an advert.

**Still open.** An untried fix is to go by the sink's own answer that it does not know the zone.

**Test.** None yet. Cutting a new simulated zone off from the sink did not show it.
