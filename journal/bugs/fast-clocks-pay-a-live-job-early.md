# Fast clocks paid a live job early

**Found by** the tester who checked records of requests against the promises (a model). Our own check of early steps had skipped live jobs.

**How it showed.** The sink's wall clocks were set 50 minutes forward. The instant that a live job was waiting for came on time, but its next ten instalments were paid at once. `status` passed.

**Cause.** A wait that is under way is counted on monotonic clocks. But a newly named instant was compared with the date, which had jumped. A delay that followed an instant had the same fault: it counted from the instant that the step saw, and so began 50 minutes in the past.

**Fix** (format 8). A named instant is put off by as much of the date's forward jumps as at least half of the zones' wall clocks lack (`ForwardJumps`). The shard already logs each zone's clock against its own count, so every replica computes the same. It now also logs its lowest offset. A delay counts from when its step really fell due.

| Option | Why not |
| --- | --- |
| Carry each job's own lag on to its next instant, as the tester proposed | A jump that puts slow clocks *right* looks the same. A daily cut-off at 17:00 would then be at 17:50 for ever. It also misses a job that names its first instant under the fast clocks |
| Go by the zones' clocks whenever they are behind | One slow zone of two would make every live job late, with no fault at the sink |
| Refuse a jump that the zones do not confirm | It changes the date for every job, and the rule for outages with it |

**Cost.** While the clocks stay fast, an instant that a job computes from an instruction's time is late by as much. If a jump put the clocks right and half of the zones' clocks are slow, instants are late until those are mended. If the zones' clocks jump forward too, nothing can tell, and the manual says so.

**Tests.** `LiveJobTest.clocksThatStayFastBringNoLaterInstantForward` and `norADelayThatBeginsMeanwhile` failed before the fix. Two more pin the first two options' faults. Every seed now checks live jobs' instants and delays against the true time.

**The first fix missed** [a job that was created under the fast clocks](job-made-under-fast-clocks-pays-early.md).

**A wrong guess.** Seed 471 then failed with an instruction that was not consumed. The checker took the sink's due time for the job's named instant, and the two now differ. It reads the job's own step instead.
