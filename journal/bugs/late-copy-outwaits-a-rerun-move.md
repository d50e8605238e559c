# late-copy-outwaits-a-rerun-move

**Open.** Found by the tester of the record (a model), as it tried the fix of [rerun-command-obeys-its-late-copy](rerun-command-obeys-its-late-copy.md). Release 0.4.0 has it too.

**How it shows.** z02 was closed when z01 last heard from it, and is now open but cut off. `custody move` meets a cut of its own, and is run again. The first run's call arrives while the second waits. The second gives up, and says that the job stays. The link heals, and the job moves.

**Cause.** `RerunCalls` knows only calls that have been answered. An earlier copy is meant to join the open call, but moves join by their request id. A call that waits for fresh news of its destination has no place in a line, so the copy does not hear `IN_ANOTHER_MOVE` either.

**Likely fix, not tried.** Count such a call as the job's move.

**Test.** `RepeatsTest.aFirstRunsCopyThatArrivesWhileTheSecondWaitsEndsWithIt`, as an expected failure.
