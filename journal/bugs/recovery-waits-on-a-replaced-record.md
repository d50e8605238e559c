# A zone's recovery waited on a record that the sink had replaced

**Found by** the simulator. Seed 1306550 was the only one of 20,000 to fail. No payment was doubled, lost or early. The reviewer of the design (a model) found the cause.

**How it showed.** The sink is destroyed, and both zones of a move are restored from backups. One zone's `zone recover` never ends, and that zone still shows a job that the other rightly holds.

**Cause.** The old sink had confirmed that zone's Admit, at position 2. The recovered sink lost it, and took the other zone's Reassign there. The zone's unconfirmed records ran from 3 to 7, and only the last was under present keys, so the sink answered "behind" for ever. `Repairs.refuseRivalOf` looked only for a record *at* the head's position.

**Fix.** It asks which hash the branch claims for that position, which is a record's own or the one that the next record cites. If that differs from a firm head's, the branch is given up. A head further back is `LostBranches`' case, and the sink judges one further on. A timer was not used, since it could give up a true branch. The fix costs nothing.

**Tests.** The seed, in `FailingSeedsTest`, failed before the fix and passed after it. A change to the simulator makes it play another run, so `RepairsTest` pins the rule. A script that built the same positions did not show the bug: it would also have to replace both zones' keys after the branch is written.
