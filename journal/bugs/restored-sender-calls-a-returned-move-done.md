# restored-sender-calls-a-returned-move-done

**Found by** the simulator, in seed 8390039.

**How it shows.** A move from z1 to z2 is aborted, and returns. z1 is then restored from a backup, and z2 is written off. z1 calls that move done.

**Cause.** Not proved. By reading, a sender takes a later epoch at the sink to mean that its move was admitted, which is false if it has forgotten its own Return.

**Still open.** No fix was tried.

**Test.** `OpenSeedsTest.aRestoredSenderCallsNoReturnedMoveDone` is expected to fail.
