# visits-says-never-for-a-disputed-copy

**Found by** the tester of the fixes to answers (a model), on real processes. Rank 1.

**How it showed.** A restored zone forgot that it had passed a job on, and moved it elsewhere. `lineage visits` said "never" for the zone that held the disputed copy.

**Cause.** `Trail` asked only for the last holder's word. The forgotten Seal was the only record that named the copy's zone, so nobody asked that zone.

**The same mistake elsewhere.** `where` gave the real job's place alone for that time. Before the sink had chosen a branch, it gave the restored zone's branch as certain. `lineage show` and the console showed no false branch and no doubt. A zone that retired or refused the job could hide a copy too. `departures` already needed its zone's word.

**Fix.** ["Never"](../an-auditors-no.md) needs the word of every zone that the job visited. For each one that is silent, restored or written off, the lineage has an `OverruledBranch` with that doubt and the visit's dates. If a zone is restored, the auditor also asks the zones that the chain does not name, and lists their copies as `OVERRULED`. The lineage stays verified, so it can still be exported.

**Tests.** `NoWithoutProofTest.aFormerHolderThatWasRestoredMayHaveSentACopyAnywhere` and the four after it failed before the fix.

**Cost.** `visits` exits with 3 for a job that has visited a silent, restored or written-off zone, unless the question is about an earlier time. `where` does so only for the time of that visit. Both still list what they know.

**Turned down.** The word of the zones in the question is not enough: a zone keeps no record of a Seal that it has not decided. Calling the copy a fork would have stopped exports of a job whose real chain is whole.

**What stays.** A restored zone that has yet to find out still counts as a witness.
