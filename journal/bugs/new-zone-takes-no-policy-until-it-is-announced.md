# new-zone-takes-no-policy-until-it-is-announced

**Found by** the tester of the fixes to restored zones (a model), in 2 runs of 2. No release had it.

**How it showed.** A new zone refused `policy set`, and blamed a restart or a backup. Once announced, it was open with no rule, and admitted a job that the rule forbids.

**Cause.** [An earlier fix](cold-zone-confirms-a-policy.md) has a zone that starts cold compare with the sink first. A new zone cannot, since the sink does not know it yet.

**Fix.** A zone with no record and no peer's advert takes a policy at once (f2aa0225). [A later fix](half-announced-zone-takes-no-policy.md) replaced that rule.

**Test.** `MistakenRestoreTest.aNewZoneTakesOneBeforeAnySiteKnowsIt`. The fixer did not see it fail, or run the tester's script again.

**Cost.** A backup of that age has the same bytes, so it takes a policy at once too.
