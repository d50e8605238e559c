# taken-over-move-hears-disputed

**Found by** a seed of the simulator. No release had it.

**How it showed.** A move was answered `DISPUTED`, though no zone had lied or been restored.

**Cause.** The receiver had aborted the move while the sender was cut off, and a standby had taken the job over. The job was then moved back to the sender, before that had looked its jobs up. When the old Abort arrived, the sender saw a job that was both aborted and back, and concluded that somebody had lied.

**Fix.** If the sink has ended an epoch of the job from after a Takeover, an Abort of an earlier epoch closes its move as taken over.

**Test.** `TakeoverTest.aMoveHearsOfTheTakeoverThoughTheJobCameBackBeforeItsAbort` failed before the fix.
