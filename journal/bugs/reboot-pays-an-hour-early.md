# reboot-pays-an-hour-early

**Found by** the project's own records, as [K13](K13.md). The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** Every machine of the sink booted with its clock 55 minutes ahead. A job that pays every 20 s paid 167 steps in 36 s, and `status` was well.

**Cause.** Within an hour, the wall clocks alone said how long an outage had been.

**Fix.** The shard [asks its zones](../lost-count.md), and only as much time has passed as both say.

**Tests.** `LostCountTest`. The model fails without the rule `AsksZones`. Neither it nor the simulator excuses an early step after a reboot any more.

**Cost.** After such a reboot a shard pays nothing until most zones have answered, or for 10 s if they disagree or few answer. If every zone still runs 0.4.0, it needs `clocks accept`. In return, an outage of over an hour with right clocks now needs nobody.

**The runbook's choice of `--overdue`.** The tester of the sink (a model) found that it nearly always led to `postpone`, since the time shown was up to a minute before the shard stopped. `status` now says so, and shows the zones' time. The option is needed only if no zone can tell. `clocks accept sink` now names every shard.

**The tester of the fix.** It (a model) found [one-zone-clock-delays-every-job](one-zone-clock-delays-every-job.md) and [reboot-beside-old-zones-stops-the-sink](reboot-beside-old-zones-stops-the-sink.md). Reboots of one, two and three machines under load moved no schedule, in formats 5 and 6, also with every zone restarted. With one of two zones down, payments resumed after 22 s.
