# Overlapping drains were let in, and a cancelled one named nothing

**Found by** a reader who listed every promise (a model), as two of [K29](K29.md)'s contradictions. They were first settled by narrowing the manual.

**How it showed.** A second plan took the jobs of a paused drain, at its own pace and to its own destinations, if it selected them in other words. A cancelled drain read as 3 moved and 0 left of 20, even with jobs sealed and not paying.

**Cause.** Plans were compared by their text. Cancelling only set a state.

**Fix.** The leader decides both, with entries that 0.3.0 already has.

- A plan is refused if it selects a job that an unfinished drain has yet to move (`Overlap`). Plans start one at a time, so each sees the last. Evictions are left out, both ways: a rule must always take effect, and an eviction cannot be cancelled, so a paused one would block the drain of a failing zone.
- A drain that is being cancelled, by a caller or by a new `stay` rule, stops, goes through its jobs, and logs their names just ahead of the cancel. It waits for no other site, so it can be cancelled in a cut. A sealed job that turns out to be admitted goes from the left to the moved.

**Test.** `DrainEndsTest`. Those that refuse a plan or name a job failed before. `DrainIT` shows both on real processes.

**Cost.** A whole zone cannot be drained until a drain of part of it has ended or been cancelled. A start scans the zone once for each unfinished drain. A cancel, or a change of a rule that is evicting, scans it once and logs a row for each job that is left, so a call that is sent behind it without waiting may overtake it.

**What the tester of the fix found** (a model). Its counts and lists were exact in 28 cancels and changes of rule. But with 150,000 jobs a cancel held up other moves for 1.6 to 2.0 s, and reads for 0.7 to 1.1 s: only the scan took turns, and all the names were then submitted at once.

Now the names are logged during the wind-up, with two pages in flight, and only the last page goes with the cancel. A change of rule with a stale `if_version` winds nothing up, or its refusal would leave names behind.
`DrainEndsTest.aBigCancelLetsOtherChangesByAndCanBeRepeatedAfterAnElection` failed before. In the tester's script the slowest other move took 0.42 to 0.66 s, with the whole cluster on three busy cores. The cost is that the cancel takes a commit for every page or two, so an election is likelier to fall inside it.
A drain that finishes or gives up with that many jobs left still submits their names at once, as in 0.3.0; that was read, and not run.

It also saw, once each, that the tenth of ten disjoint drains of 150,000 jobs took 6.5 s to start, and that a cancelled drain keeps naming jobs which another drain had sealed, and which then left. Neither was changed.

**What is left.** An election between the first names and the cancel [left those names on a running drain](half-a-cancel-leaves-names.md), which is fixed. An eviction that starts again in the very commit in which its rule is replaced is cancelled with no names.
