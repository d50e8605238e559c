# restored-zones-drain-says-moved

**Found by** the tester of the fix of [K6](K6.md) (a model).

**How it showed.** A zone is restored to before a job left, and is drained. The drain exited 0 and listed the job as moved, though the sink had refused that Seal. Nothing was paid wrongly.
The new tests also showed that such a job read as `DEPARTED` before the sink had judged its Seal.

**Cause.** Every answer of the sink says which epochs have ended, and the zone logged that as it came. For a restored zone they had ended by records that it had forgotten.
K6's fix made two readers of that number look again. A drain's count and a job's status were two more.

**Fix.** The number is now right when it is logged. The leader believes an answer only as far as the record that it is about, and a refusal not at all, so the readers' second looks are gone.
A Seal that the sink refuses also stops being its drain's. Otherwise it was counted later, if the true branch came there and ended that epoch. The drain names the job as left, and exits 1.

**Tests.** In `ContainmentTest`: `aRestoredZonesDrainDoesNotCountASecondBranchAsMoved`, `norOnceTheTrueBranchHasComeThere` and `norOnAnAnswerAboutAnEarlierRecord`. All failed before the fix.

**Cost.** An answer that is not about a job's newest record reads that record. Taking a Seal from its drain is part of the zones' format 4, so earlier entries apply as before.

**What was wrong in the first account.** It said that any fix needs a new format, since the count is made as the log is applied. But the leader writes what is applied.
