# An aborted Seal stayed open after a recovery

**Found by** seed 1104443. No release had it. The job paid on, and nothing was doubled, lost or early.

**How it showed.** A zone was restored to a backup in which a move was open. That move had since been aborted and returned. `zone recover` took the job on from the sink's head, but the receiver never answered again, so the zone showed an unsettled move for ever.

**Cause.** A sender that hears nothing reads the record after its Seal at the sink. It acted on an Admit or a Takeover, and ignored an Abort, since that would have it sign a second Return.

**Fix.** It takes that Abort as the receiver's verdict once the job has gone past the Seal's epoch. That only closes the move.

**Test.** `RecoveredZoneTest.aSealThatWasAbortedIsSettledThoughItsReceiverNeverAnswersAgain`.
