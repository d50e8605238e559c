# sender-keeps-a-state-until-it-hears

**Found by** the tester of clients (a model), by reading. It was shown in the simulator, and not on real processes.

**How it showed.** A receiver admits a job, and dies or is cut off before its verdict reaches the sender. The sender keeps the job's state for as long as that lasts, though the manual promises erasure within five minutes of the Admit. It erases the state once it hears.

**Cause.** By rule R2 only the receiver's verdict settles a move.

**Fix.** A sender that has had no verdict for 70 s [asks the sink](restored-sender-calls-a-returned-move-done.md), and closes the move as done if the sink took an Admit.

**What no fix can cover.** If the sink lacks the Admit too, or the sender cannot reach the sink, the sender sees just what it would if the receiver had died before the Admit. In that case it has the only copy of the state.

**Cost.** Before format 7, the sender then has no copy of the Admit, so auditors get it from the receiver.

**Test.** `CutLinksTest.aSenderErasesTheState…`.
