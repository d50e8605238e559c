# displaced-seal-hears-done

**Found by** the tester of the last fixes (a model). Rank 2, as [K6](K6.md), whose fixes missed it. **It is open.**

**How it shows.** While the sink is silent, a job moves from z02 to z03, and z02 is restored from an older backup. z02 then moves the job to z01, and z03 moves the real job back to z02. Once the sink returns, the move to z01 hears "done". The sink's chain never passes through z01, which has the job as disputed. No step is paid twice. In one run of a variant, the real job ended up disputed and unpaid.

**Cause,** by reading. The real branch's records take the false Seal's place among z02's unconfirmed ones (`Confirmations.expect`). So the sink never refuses that Seal to z02, and its word on the real Admit ends the epoch.

**Not tried.** The tester suggests treating a displaced Seal as refused. But the branch that arrives may itself be the false one, so the sink should judge the displaced Seal.

**Test.** `ContainmentTest.norIfTheTrueBranchComesBeforeTheSinkHasRefusedTheFalseOne`, marked as a known bug, hears `DONE`.
