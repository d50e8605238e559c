# reboot-beside-old-zones-stops-the-sink

**Found by** the tester of [the fix for reboots](reboot-pays-an-hour-early.md) (a model), on real processes.

**How it shows.** The sink is upgraded, and every zone still runs 0.4.0. All its machines reboot, with right clocks. Nothing is paid until a zone is upgraded or the operator accepts the clocks. `status` said to start the zones, though they ran.

**Cause.** Such a zone sends no time, so nothing can confirm the wall clocks.

**What changed.** `status` names those zones and says to upgrade them, and the changelog says to upgrade zones first. `LostCountTest.ifNoZoneCanTellTheOperatorHasTheOverdueStepsPaid` checks the message.

**The stop remains, as the cost of that fix.** The only other choice is the rule of 0.4.0, which pays up to an hour early. A stop can be ended, and an early payment cannot be taken back.
