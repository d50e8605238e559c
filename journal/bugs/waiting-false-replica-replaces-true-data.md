# waiting-false-replica-replaces-true-data

**Found by** the project's own records, as what remained of [K12](K12.md). The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** A sink was started on a snapshot, and only waited. Two replicas got their true data back. The third won by its term and overwrote both, which left 7 of 33 payments. If they had flushed their rows they exited, and advised emptying the only true copies.

**Cause.** A survey took the highest log for its floor, whatever the others held.

**Fix.** A standing lists where each term of its log ends. If most voters had an entry before they could have voted for a leader that lacks it, the disks hold two histories (`Fork`). No replica then takes a floor, not even on a vouch, and each names both sides. A replica whose log has a later term than a working leader's waits too. The message of a replica that exits now says to keep its data.

| Turned down | Why |
| --- | --- |
| Going on with the majority's log | Only the operator knows which disks were put back, and waiting destroys nothing |
| Stopping whenever most logs share an entry that the highest lacks | Raft allows that, as in figure 8 of its paper, so a plain power cut could need a person |

**Tests.** `TwoHistoriesTest`. In 21,000 runs of `RaftSimulationTest`, with a minority of disks lost or rolled back, every group still recovered unaided.

**Cost.** The site waits until one side is emptied. Replicas of 0.4.0 list no terms, and prove nothing.

**What remains.** There is no proof if only one true disk answers, if the two histories have different members, or if the false history has run on and compacted its log past the end of the true one. So the runbook still has every replica's data moved aside.

**The tester of the fix.** It (a model) found [suspension-hides-two-histories](suspension-hides-two-histories.md). No false proof blocked a restart in its runs of random faults.
