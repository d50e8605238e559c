# restored-sender-calls-a-returned-move-done

**Found by** the simulator, in seed 8390039.

**How it showed.** A move from z1 to z2 is aborted, and returns. z1 is then restored from a backup, and z2 is written off. z1 calls that move done, and drops the job, which is then on no list.

**Cause.** The sender took a head beyond the verdict for an Admit, since only the sender can follow an Abort and its log had no Return. A restored sender has forgotten its Return.

**Fix.** `TakenVerdicts` is now the one place where a sender asks the sink what became of a Seal. It reads the record that follows the Seal. If the sink took that before format 7, the sender closes the transfer only if the sink's head names the receiver as the holder of the next epoch. A head that is further on names nobody, and a shard of format 6 keeps only the hashes of earlier records. The sender then asks the shard for the last checkpoint that it took from the sender, and closes the transfer only if its own tree has that checkpoint.

**Options.** A row with each verdict would change what a shard of format 6 stores. Leaving such a transfer open would hang the moves of sound zones after a write-off.

**Cost.** The restored sender's move gets no answer, as in [restored-senders-aborted-move-hangs](restored-senders-aborted-move-hangs.md).

**Tests.** `WriteOffTest.aRestoredSenderCallsNoReturnedMoveDone` and the three after it.
