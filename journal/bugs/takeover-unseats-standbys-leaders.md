# takeover-unseats-standbys-leaders

**Found by** the first takeover of [a million jobs](../a-million-jobs.md). It was never released.

**How it showed.** The four standbys changed leaders nine times in 30 s. Their own moves took up to 22 s. No promise was broken.

**Cause.** Entries are limited by their bytes, and settling a Takeover takes only about 30. So one entry could open 8,000 jobs. In the same turn the leader read up to 96 MiB of their states, for its workers.
Raft waits for a turn that takes over 100 ms, so the followers heard nothing and held an election.

**Fix.** `TakeoverLog` keeps at most three steps of 512 jobs on their way to the log. `Scheduler` limits the states that one turn reads.

**Test.** `TakeoverTest.noEntryOpensSoManyJobsThatItsLeaderWouldFallSilent`. Without the fix, one entry opened 3,488 jobs.
