# done-after-two-takeovers

**Found by** the simulator, in 1 of about 1,450 seeds that had takeovers. It was in no release.

**How it shows.** A sender takes a job back from an absent receiver, and is cut off before it hears the sink's answer. Its standby takes the job from it in turn. When the sender is back, it hears the receiver's void Admit and tells its caller "done". No step is paid twice.

**Cause.** The sender treated a Takeover whose epoch had already ended like one that the sink had refused. So it kept the transfer, and took verdicts again.

**Fix.** Every Takeover that the sink has taken ends the zone's earlier work on the job. Whether its epoch is still open decides only if the job runs there.

**Test.** `TakeoverTest.aTakeoverEndsItsSendersMoveThoughItsOwnEpochHasEnded`, which failed before the fix.
