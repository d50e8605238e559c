# repeated-retire-is-done-too-soon

**Found by** the tester of recoveries (a model), on real processes. No release had it.

**How it showed.** The off-site log was away, so `custody job retire` timed out and said that it was safe to repeat. The repeat exited with 0, though the Retire was not shipped. It also named no unconsumed instruction. A recovery then lost the job's last step, which had consumed one.

**Cause.** A client that found the job retired answered by itself. [The fix for pauses](pause-is-lost-with-sink-and-zone.md) covered only repeated pauses and upgrades.

**Fix.** The client first waits for the shard to ship the job's head, and checks that this is a Retire.

**Test.** `OffsiteLogIT` repeats a retirement while the log is lost. The failure was seen with the same commands in a script, and not in that test.
