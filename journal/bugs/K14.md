# K14: an upgrade adopts a failed-back database, and replays two kinds of rule differently

**Found by** the project's own records.

## The rules: both kinds fixed, and a third open

Replaying a log of 0.2.0 bounds each pattern before it compiles it. The bound refused two kinds that 0.2.0 had compiled cheaply, so a replay gave other verdicts: a huge repeat that is repeated no times, and one of nine old Cyrillic letters after a `(?i)` whose scope had ended. `PatternCost` now drops a part that has `{0}`, and ends a flag with its group or at `(?-i)`.

**Test.** Three more cases of `Format1Test.aRuleThatIsNowRefusedStillAllowsWhatItAllowed`. A million random patterns found no underestimate.

The bound still cannot be exact. A pattern that it puts at over 50,000 instructions, and that RE2J folds to under 1,000, such as thirty one-letter alternatives repeated 900 times, replays as too big. Only compiling it would tell, and a log can hold a pattern whose compiling ended 0.2.0's replicas at every start.

That much is **open**, and not impossible: RE2J's own parser would give the exact size without expanding anything, but it is private to the library. `Format1Test.soDoesOneThatLooksFarCostlierThanItIs` shows it, and is marked as a known bug.

## The database: no fix is possible

0.2.0's replicas logged three things about their database: its id, a term and a count of commits. A database that was failed back to another history is adopted only if it has reached all three, and then 0.2.0 itself would have gone on with it. Its tables are whole in themselves, and nothing that the replicas hold depends on their contents. Zones had no marks then. So there is nothing to compare. One that is behind by a single commit is refused (`OldDatabaseTest.itPaysNothingUntilItHasASoundDatabase`).
