# Instructions that wait for the off-site log stop moves

**Found by** sending instructions to real processes while the log's directory was renamed away.

**What happened.** A move out of the senders' zone took 15.9 s. It ended only after the senders had given up.

**Cause.** The sink held each call until its instructions were shipped. Those calls share a channel with the zone's records. A zone takes an old unanswered call there for a sink that is behind, and starts no move.

**Fix.** The sink answers once the instructions are committed, and names their position. The zone waits until its probes show that position as shipped, as it does for a pause. If a recovery comes first, it sends them again.
The zone now wakes the job before the shipping, and acknowledges up to one probe (10 ms) after it. Neither change of latency was measured.

A time limit at the sink was rejected. With slow storage, every try could have run into it.

**Test.** `RecoveredLiveJobTest.instructionsThatWaitForTheStorageHoldUpNoMove`. The planted bug `instructions-wait-at-the-sink` takes the fix out.
