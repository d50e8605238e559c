# rolled-back-pair-outvotes-five

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** A zone of three, with one replica suspended, grew to five. After a power cut, two replicas started first, on disks from before that. They elected a leader, the zone held none of its ten jobs, and the true three gave way.

**Cause.** A survey took its members from the longest log that it heard. Both old logs named only the old three.

**Fix.** A survey also waits for the newcomers in the site's description. It does so only if a majority of the old voters could have forgotten them, by being removed and emptied or by being in the minority that may lose its data. So replacing one replica adds no wait.

**No fix is possible** if the federation file was rolled back with both disks, and the others are silent. The two then have exactly what they had after an ordinary restart.

**Test.** `GrownGroupTest`.

**What failed.** The first rule counted every replica that the description omits, even one that answered with its data. So a cold site waited for the successor of a replica that was still a member. `OmittedReplicaTest` caught that.

**The model** (`lab/models/growth.cc`) came later, and writing it showed two more holes. `GrownGroupTest` failed for each.

- The minority was taken of the listed replicas. But a group that replaces two of three has five voters for a while, and two old disks then lost committed entries. It is now taken of the old voters and the newcomers together.
- An emptied, removed replica did not count itself. So it took a floor without its successor, and could vote for a replica that had run on with an old log.

The model also has two limits that no rule can close. A removed replica that is put back from a backup counts towards the minority, since it looks like one whose removal is still to come. And a newcomer that the description has dropped again is not awaited, since it looks like one that was withdrawn before it joined.

**Cost.** If a site starts cold while its description lists two newcomers, they must be started too, or the others vouched for.

**The tester of the fix.** No tester has tried it yet.
