# untold-abort-blocks-a-takeover

**Found by** a seed of the simulator. No release had it.

**How it showed.** One job of a lost zone was never taken over, and the zone's write-off never became final.

**Cause.** The lost zone had taken the job over, and had then sealed it back to its former holder. That zone had yet to learn of the Takeover, and aborted the move as another branch. A receiver does not tell the sink of such an Abort, and leaves that to the sender. Once the sender was absent, the receiver reclaimed the move in every round, found its old verdict, and told nobody.

**Fix.** A receiver that already has a verdict on an absent sender's Seal brings that verdict to the sink.

**Test.** `TakeoverTest.aJobIsTakenOverThoughItsReceiverAbortedItAsAnotherBranch` failed before the fix.
