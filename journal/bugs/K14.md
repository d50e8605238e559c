# K14: an upgrade adopts a failed-back database, and replays two kinds of rule differently

**Found by** the project's own records.

## The rules: fixed

**How it showed.** A replay of 0.2.0's log bounds each pattern before it compiles it, since a log can hold one whose compiling ended 0.2.0's replicas at every start. The bound refused patterns that 0.2.0 had compiled, so the replay gave other verdicts.
First two kinds were known: a huge repeat that is repeated no times, and one of nine old Cyrillic letters after a `(?i)` whose scope had ended. Mending those left thirty one-letter alternatives repeated 900 times.
A later reading of RE2J's source (by a model) found four more: 500 nested groups, 800 Unicode classes, a very wide range under `(?i)`, and a range so wide that RE2J does not fold it.

**Cause.** An upper bound from the text cannot know how RE2J folds alternatives, and it also charged for work that 0.2.0 had never limited.

**Fix.** A pattern that is over that bound is parsed by RE2J itself, which expands nothing, and `ParsedPattern` takes a *lower* bound from the tree. Over 1,000, it was too big for 0.2.0 too. Otherwise it is compiled, and its real size decides, as then.
Only parsing can now fail to end, on those nine letters, and `PatternCost.isEndless` tells that exactly. 0.2.0 never finished such an entry, so it has no verdict to match. Nor has one that overflows the stack, which fails.

**Test.** `Format1Test.soDoesOneThatLooksFarCostlierThanItIs`, whose six cases failed before, and `aRuleThatAllowedNothingStillDoesNot`. `PatternCostTest` holds both bounds against RE2J's own size on random patterns.

**Cost.** The parser is not exported, so it is reached by reflection, and a new release of RE2J may break those tests. No new rule gets that far. An old one may take as long to compile as it did on 0.2.0.

**Turned down.** Copying RE2J's four rounds of folding would be hundreds of lines that must agree with it exactly.

## The database: no fix is possible

0.2.0's replicas logged three things about their database: its id, a term and a count of commits. A database that was failed back to another history is adopted only if it has reached all three, and then 0.2.0 itself would have gone on with it. Its tables are whole in themselves, and nothing that the replicas hold depends on their contents. Zones had no marks then. So there is nothing to compare. One that is behind by a single commit is refused (`OldDatabaseTest.itPaysNothingUntilItHasASoundDatabase`).
