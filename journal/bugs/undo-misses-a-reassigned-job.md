# An undo misses a job that was reassigned

**Open.** It was found too late for a fix or a test in CI.

**Found by** [the check of release 0.4.0](../promises/release-0.4.0.md), with seed 9102. Two undos missed four jobs, of the 380 that the check looked at.

**What happens.** A drain brings a job to a zone, and the job stays there. The zone reassigns it, as when a worker is replaced. The undo then finishes, and has neither moved nor named the job. Most reassigned jobs did come back. No payment was wrong.

**Likely cause,** from reading the code only. `History.arrivalOf` looks for the Admit among the hops in the job's own row. It does not read older hops that have moved to pages, as `History.hop` does.

**What to do.** `custody drain jobs ID --back --csv` lists all that the drain moved. Give the rest to `custody move --file`.

**Test.** `a_finished_undo_left_nothing_unnamed` in that check.
