# The handover for a setting never ends

**Found by** the tester of [the fix that caused it](feed-stops-unnoticed-under-new-replica.md) (a model). The only replica with `archive` could not dial its peers, and the term rose by 353 in 30 s. Short of CPU, it was handed the lead and gave it back 13 times.

**Cause.** Each new leader handed over at once, and nobody remembered that the heir had just failed. The turn that spreads leaders had both guards, and this rule had copied neither.

**Fix.** The heir remembers. It is offered the lead for its settings only once it has run for 15 s, by a leader that has settled, and not within five minutes of any invitation, whether or not it won.

**Test.** `IllLeaderTest.norAgainAndAgainToOneThatCannotWin`, which failed before. `aLeaderThatLacksASetting…` now allows the 15 s.

**Cost.** The feed pauses for 10 to 15 s under a leader that lacks the setting, and for up to five minutes if the only replica that has it loses the lead twice. A faulty one costs an election or two every five minutes.

Two of that tester's leads were real too, and `SinkMachineTest` failed for each. `ledger=none` counted as much as a database, so such a replica could take the lead and give the database up. And rows that 0.3.0 had halted were not [condemned](K12.md) until an entry was applied.
