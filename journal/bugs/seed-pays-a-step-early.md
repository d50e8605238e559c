# seed-pays-a-step-early

**Found by** the simulator, in seed 8453917 at 8030cc60. A tester (a model) then showed it on real processes, with steps 11.4 s early.

**How it showed.** A hypervisor stops the sink's machines, and their wall clocks go on from where they stood. Most zones are cut off, and a job is created in another. The machines reboot with right clocks, and the cut-off zones confirm the time that the shard had missed. The new job is then early by the stop.

**Cause.** The shard noted a fall of its count only if its own wall clocks leapt. The probes of the zone that was in touch showed the fall too, and the shard ignored that.

**Fix.** When a zone's time is over 250 ms ahead of the shard's, the shard logs that much against every zone before it decides anything. Each zone clears its own share with a later probe that is not ahead. A clock that alone has been ahead holds nothing more against zones that are in touch, so a zone that keeps lying delays no schedule.

**Options.** Waiting for a second zone's word leaves the bug, since the other zones are cut off. Letting one sound zone clear a silent zone's share would let one liar make steps early.

**Cost.** A zone's false word stands against zones that are silent from then until most of the sink has rebooted. If they and the liar are half of the answering zones, steps are late or wait for `clocks accept`. Every clock then reads as after a real stop, so no rule can do better. A lie also stands for about 2 s against the others, once for each leader of the shard. Before format 6, the real stop and the reboot end in `clocks accept`.

**Tests.** `ScheduleTest.aJobThatIsCreatedAfterTheSinkStoodStill…`, and `LostCountTest.oneZoneCanShow…` with the three after it.
