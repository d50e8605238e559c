# K23

**Found by** a reader of the project's own records (a model). **One half is open.**

**A replica that was away kept erased states for a whole comparison,** which grows with its history, since states sort last. The copy emptied those tables only after attempts had *failed* for 75 s.
It now also does so within a comparison that is merely slow, from the first key that it has not yet described. `CopyTest.erasedValuesLeaveACopyBeforeItsComparisonReachesThem` failed before that.
The cost is that a zone whose comparison takes over 75 s fetches its present states again. Comparing those tables first would have changed the copy's protocol, whose spans follow the order of keys.

**A removed replica that knows no present member never finds out,** and keeps its states. `StandingTest.aRemovedReplicaFindsOutThoughAllThatItKnewHaveGone` shows it, and is marked as a known bug.
With its old federation file it knows nobody to ask. With the new one it exits, and [must not erase on that alone](removed-damaged-replica-keeps-states.md). A fix would have it ask the listed replicas before it exits. It has not been tried.
