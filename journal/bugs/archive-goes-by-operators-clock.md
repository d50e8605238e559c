# archive-goes-by-operators-clock

**Found by** a tester of the operator's tools (a model). Rank 3.

**How it showed.** On a machine that was 8 hours ahead, `ledger archive --older-than 6h` freed payments that were under a minute old.

**Cause.** The command turned the age into a time by its own clock, and payments are dated by the sink's.

**Fix.** The request carries the age too. The leader takes the earlier of the caller's time, and the time that a majority of the sink's clocks has reached less that age.

**Test.** `ArchiveTest.anAgeIsJudgedByTheSinksClocks…`, which failed before the fix.

**Cost.** One field. A machine that is behind still archives less than it could, and a leader of 0.3.0 ignores the age.

**Turned down.** Sending only the age. The limit would move with each call, so a run on a busy sink might never end.
