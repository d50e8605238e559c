# departures-calls-a-done-move-aborted

**Found by** the tester of the fixes to restored zones (a model), on real processes. [Rule Z6](true-disks-count-as-restored.md) caused it, and no release had it.

**How it showed.** A restored zone aborted a move that it had admitted. The move heard "done", but `lineage departures` called it aborted, and exited with 0.

**Cause.** A sender that closes a move by the sink's head has no copy of a verdict. The auditor then believed the restored receiver.

**Fix.** An Abort that was signed on a backup counts only as its sender's copy. Otherwise the outcome is unknown. `visits` and `where` had the same mistake, and now doubt a chain that ends in a restored zone's Abort (`aJobMayHaveGoneOnFromARestoredZone…`).

**Test.** `NoWithoutProofTest.aRestoredZonesAbortSaysNothing…`, which failed before the fix.

**Cost.** The command exits with 3 until the true disks are back.

## Two later leads

**An open move could still be called aborted.** The fix went by a mark on the certificate, which a receiver of 0.4.0 does not set. An Abort that only its receiver has now also counts for nothing if that zone says that it was restored. `NoWithoutProofTest.norDoesOneThatItsReleaseLeftUnmarked` failed without that. A sound receiver's Abort is final, so it is reported even before the sender hears it.

**A move that stalls for over a minute can be in two periods.** That cannot be fixed. A Seal dated 23:50 and an Admit dated 00:10 come from a stall, and equally from a sender whose clock was twenty minutes slow. In the second case the move belongs to the later day, and leaving it out would let one wrong clock hide it. Both rows show the Seal's own date, job and epoch, so a reader can tell that they are one move.

No tester has tried it yet.
