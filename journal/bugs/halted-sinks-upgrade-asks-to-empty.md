# halted-sinks-upgrade-asks-to-empty

**Found by** the tester of the last fixes (a model). Rank 3. It was never released.

**How it showed.** A sink of 0.3.0 had halted, and its replicas were upgraded one at a time. After the first, `status` said that it had kept a halt which its leader lacked, and asked for an empty directory. That was false. After the second the sink had no leader, so its payments could not be read.

| Cause | Fix | Test in `StandingTest` |
| --- | --- | --- |
| [A replica that kept a halt](halt-mark-outlives-the-false-log.md) took a leader that did not say that it was halted for one with the true data, and 0.3.0 never says | A sender now says yes or no, and silence is neither | `aCondemnedReplicaFollowsALeaderOfAReleaseThatDoesNotSayWhetherItIs` |
| A replica whose halt was in its log and not yet in its rows shunned those that had applied it, and so could not learn that it was committed | On hearing of a halt, it looks for one in its own log | `aReplicaThatHasTheHaltInItsLogButNotInItsRowsJoinsThoseThatAppliedIt`, with `SinkMachineTest` |
| One that was down at the halt asked to empty all the others, since it cannot tell its data from the true | It says that this is right only if its data was put back, and otherwise asks to be emptied itself | `oneThatMissedTheHaltAsksToBeEmptiedItself…` |

All three failed before. On processes, the old code showed the first two, and stayed so after the third replica. Now the payments can be read after each step, and nothing is to be emptied (one run each).

**Why an entry that may not be committed is enough.** A leader logs a mark only if it gave it and lacks it. It first confirms that it still leads, since [a deposed one lacks its successor's marks](deposed-leader-logs-a-false-halt.md).

**Cost.** A replica whose true data was put back beside a halted one reads its unapplied log once more. While a replica of 0.3.0 runs, it does not keep a halt out, as [before](K12.md).
