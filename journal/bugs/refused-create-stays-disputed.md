# A refused Create stays disputed

**Open.** The simulator found it, in a run with a restore forced into every seed.

**How it shows.** A zone is restored twice. The first backup lacks a Create that the sink has not heard of. The zone refuses the repeated request, and gives the id back. The second backup has that Create, which the sink now refuses. The job never pays, and stays disputed after `zone recover`, so `status` fails.

**Cause.** A recovery goes on from the sink's head, and this job has none.

**Why it is not fixed.** If the zone let the job go as it does others, it would call the job departed, and would answer a new Create with "it exists". Both are false, and "disputed" is true. If it forgot the job, its tree could get two Creates of one id, which an audit calls a fork.

**The way out.** Create the job in another zone, and retire it there if it is not wanted. The dispute then ends by itself.

**Test.** `RecoveredZoneTest.aRefusedCreateThatABackupBringsBackLeavesNoDispute`, which also checks the way out.
