# restored-senders-aborted-move-hangs

**Found by** the simulator, in 3 of 300 seeds, once [its checks were stricter](../changed-tests/0.4.1-strict.md#what-the-stricter-tests-showed).

**How it showed.** A zone was restored from a backup, and a move out of it was aborted. The call never got an outcome.

**Cause.** A move is returned only by its sender's Return, and a restored zone writes none.

**Fix.** `zone recover` lets the zone write the Return. The call then hears "returned", and the job pays. Until then the manual lets that job stop, since refusing the call would wrongly say that nothing had changed.

**Test.** `RestoredZoneTest.itsOwnAbortedMoveEndsOnceItIsRecovered`. Before their recovery, the seeds excuse a restored zone's own unsettled move, and no other call (`RestoredZones.mayStayOpen`).
