# A zone on 0.4.1 ignores new options

**Found by** the tester of the tools (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** z01 still runs 0.4.1. `job create loan-1 --code-version 2 --state 1250` succeeds. Version 1 runs the job, reads the state in its own form, and **pays 125,000 for 1,250.** `drain z01 --to-standbys` also succeeds, and empties the zone into one that is no standby.

**Cause.** `CreateJobRequest.version` and `DrainPlan.to_standbys` are new fields of old calls, and 0.4.1 ignores unknown fields. `JobDefaults.request` and `DrainCommand` send them without asking what the zone runs.

**Fix.** No client, worker or replica uses a stream to a leader of a release before 0.5.0 (`Protocol`). A leader of this release states its version as it accepts. Those of 0.4.1 and 0.5.0 look alike, so the caller first tries `GetSites`, which only 0.5.0 has. QUIC's handshake no longer offers the protocol of 0.4.1. A command fails at once with exit 3, and a process logs the reason each minute.

That replaces the client's checks for missing fields, the worker's `Rehearsals`, and the match on the text of `ask_again`.

**Test.** `ProtocolTest.noStreamRunsToALeaderBefore050`.

**Cost.** One more round trip to open a gRPC stream to a leader of 0.5.0.

**What stays.** This release still answers calls that 0.4.1 makes, since those look like the calls of 0.5.0.
