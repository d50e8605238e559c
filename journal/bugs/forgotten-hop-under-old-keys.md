# forgotten-hop-under-old-keys

**Open.** Found by the simulator, in 1 of 20,000 seeds.

**How it shows.** A job goes from z1 to z2 and back before the sink has either hop. z2 is restored to before its Admit and its Seal, and changes its keys. The job is in z1, which is sound, and never pays again. No step is paid twice.

**Cause, from the trace.** z1 has the only copies of z2's two records, under z2's older roster. The sink takes such a record only if it is a verdict, and z1 sends older rosters only beside a Return. So the head stays at z1's first Seal, and every answer is `BEHIND`.

**Likely fix, not tried.** One rule could replace this one's and the write-off's: a record under an older, unrevoked roster counts if a record of the zone that brings it descends from it. That would also cover [unlisted-job-of-a-lost-zone](unlisted-job-of-a-lost-zone.md), for a newer roster.

**Test.** `OpenSeedsTest`, seed 912057.
