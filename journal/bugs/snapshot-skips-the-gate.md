# A snapshot with memory skips the gate

**Found by** reading the manual, which admits it. **Open with `offsite=none`.**

**How it shows.** The sink's machines are restored with their memory. Their processes are those in the log, so the start is not cold. The shard pays lost steps again until it is shown a newer mark.

**With a log,** which is now the default, the leader's next file finds its name taken, and the shard halts before any reader gets those payments. `ShipperTest.ofTwoCopiesOfTheShard…` plays that.

**Why no fix closes it without one.** Let the first caller after the restore be a worker with no newer mark, before anything has set the machines' clocks. The shard then has the very memory, clocks and input that it had just after the snapshot, when paying was right.
Only asking every zone before each payment would tell the two apart, and jobs must pay while a zone is down.

**Turned down.** Taking a jump of most wall clocks for a cold start. It helps only once the clocks are set, which may be minutes later. And with one zone down, every jump or suspension would then stop all payments.

**What is fixed.** [A reader that keeps its mark](reader-gets-a-step-twice.md) gets no step twice, and halts the shard.

**Test.** `SnapshotTest.itPaysNoStepAgain`, which is expected to fail.
