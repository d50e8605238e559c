# K23

**Found by** a reader of the project's own records (a model).

**A replica that was away kept erased states for a whole comparison,** which grows with its history, since states sort last. The copy emptied those tables only after attempts had *failed* for 75 s.
It now also does so within a comparison that is merely slow, from the first key that it has not yet described. `CopyTest.erasedValuesLeaveACopyBeforeItsComparisonReachesThem` failed before that.
The cost is that a zone whose comparison takes over 75 s fetches its present states again. Comparing those tables first would have changed the copy's protocol, whose spans follow the order of keys.

**A removed replica that knew no present member never found out,** and kept its states. It asked only those that its log named. With the new federation file it exited at once, since it [must not erase on that alone](removed-damaged-replica-keeps-states.md).

- A replica that has had no leader for a second now also asks those that its description lists. `StandingTest.aRemovedReplicaFindsOutThoughAllThatItKnewHaveGone` failed before that.
- One that its file omits sends them an [inquiry](bad-sector-is-never-repaired.md) before it exits, and erases if a leader, confirmed since the question, has let it go. Its last line says which happened. If its site still counts it, [it starts](omitted-replica-does-not-start.md). `ReshapeIT.aDeadReplicaIsReplaced` starts the dead one again to see that.

That start takes up to 10 s longer. A replica whose file names nobody that still exists is cut off like any other, and erases once it is given the new file.
