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

**The rest of its kind.** That proof failed if only one true disk answered, if the histories had different members, or if the false log was compacted past the end of the true one. Raft may forget the two facts that those cases need, so format 6 stores them (`Past`).

- Each command's record has its leader's commit index. A restarted replica so knows what it had committed, and exits rather than give that up. Before, it knew that only up to its last flush of rows.
- The file `state` keeps where the newest terms ended, also once they are compacted. Surveys use that, and so does a replica that is told to copy its leader's rows.

`norIfTheFalseLogIsCompacted…`, `oneTrueDiskIsNotOverwritten…` and `norReplacedByACopy…` each failed on all eight seeds before. No test has different members, but the first rule does not look at them.
This costs about five bytes an entry, and one more synced write in each term. A replica cannot know which history is true, so one false replica beside a working true pair now exits too, where it used to be overwritten.

**The third fix.** A replica still took a copy unless it could prove the leader false. It could not after 64 terms, or if the leader had got its own rows by a copy. Reading the rule showed a third way: the false history could stay in lower terms for a while, and only then pass the true one's.

The burden of proof is now the leader's (`Past.isInCopy`). Its list must hold the replica's last committed entry. So that honest leaders always can show that, a replica inherits its leader's list before a copy, and adopts no rows that the list does not reach.
`norAfterManyTerms…`, `norIfTheyGotThoseRowsByCopies` and `norIfTheirTermsPassed…` each failed on all eight seeds before. `aReplicaThatWasOnlyAway…` guards against a false alarm, as do 14,400 runs of `RaftSimulationTest`.

The first draft inherited the terms up to the library's commit index. In about 1 seed of 500 that index was behind the leader's own rows, so no copy was ever adopted. The offer now carries the replica's own index.

The list has up to 1,024 terms, or about 12 KB, and each heartbeat carries it during a copy. A replica that has missed more elections than that needs its data moved aside.

**What no fix can remove.** A log's last entries, after which no command was logged, look like any that a deposed leader left uncommitted, and Raft must be free to replace those. And format 5 did not store the terms that it compacted, so histories that parted before `finalize` may have no proof. So the runbook still has every replica's data moved aside.

**The tester of the fix.** It (a model) found [suspension-hides-two-histories](suspension-hides-two-histories.md). No false proof blocked a restart in its runs of random faults. The tester of the third fix (a model) found [old-release-leader-overwrites-true-disk](old-release-leader-overwrites-true-disk.md). Its 42 copies under random faults and an upgrade raised no false alarm.
By reading, it foresaw one: a replica that died just as it was finalized could ask for proof of an earlier term. `soDoesOneThatDiedJustAsItWasFinalized` showed that, so the replica's log now bounds that term too.
