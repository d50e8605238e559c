# takeover-ignores-the-holders-leave-rule

**Found by** the tester of the core (a model), in 0.5.0.

**How it showed.** Jobs were drained to a zone whose `leave` rule barred their way back, and that zone was destroyed. The sender, which was also its standby, took them over from the states that it still kept.

**Cause.** A takeover asked only the standby's own rules.

**Fix.** `Judge` asks both zones' rules. That alone would leave a protected job if the standby had yet to hear of a rule that was relaxed. So a standby stores no copy that the holder's rule, as it has heard it, forbids.

**Test.** `LastChanceTest.aCopyThatIsLeftOver…` and `aStandbyStoresNoCopyUntil…`. Each fails without its half of the fix.

**Cost.** After a rule is relaxed, a copy may be sent again 2 s later.

## A rule that no standby has heard

A zone that is lost just after a change of its rule has told nobody, so no takeover can know it. But `policy set` had called that change done. It now waits until each standby's pings show the zone's newest advert, and otherwise exits with 3 and names the standby.

**Tests.** `SendersTest.aZoneSaysWhoHasYetToHear…` and `UnknownAnswersTest.aChangeThatOnlyItsZoneHas…`.

**Cost.** While a standby is down, `policy set --leave` fails after its timeout, though the rule is in force.
