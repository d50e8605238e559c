# sender-keeps-a-state-until-it-hears

**Found by** the tester of clients (a model), by reading. It was shown in the simulator, and not on real processes.

**How it shows.** A receiver admits a job, and dies or is cut off before its verdict reaches the sender. The sender keeps the job's state for as long as that lasts, though the manual promises erasure within five minutes of the Admit. It erases the state once it hears.

**Cause.** By rule R2 only the receiver's verdict settles a move.

**Still open.** If the sink lacks the Admit too, no fix exists. The sender then sees just what it would if the receiver had died before the Admit, and in that case it has the only copy of the state.
If the sink has the Admit, the sender could go by the sink's head, as it does after a write-off. That changes a rule of the protocol, and would leave the sender with no copy of the verdict for auditors. No payment or data is at risk, so we did not try it.

**Test.** `CutLinksTest.aSenderErasesTheState…` is expected to fail.
