# replacing-all-replicas-cuts-zone-off

**Found by** the second tester of the core (a model). Rank 2.

**How it showed.** With no fault, `replica remove z01 1 2 3` after adding three newcomers stopped every move to z01 while they caught up, and a sealed job ran nowhere. Other zones refused the only replicas that could lead.

**Cause.** The command published the final description first. A site follows its description by itself, and its peers learn of it at once, but the roster and the sink's addresses change only in the command's last step. With one replica replaced, the majority that stays hid this.

**Fix.** When two or more serving replicas are to go, the command first puts the newcomers in force: as voters, in the roster and at every other site. Then it removes one replica at a time, each with its own roster. So the command may end anywhere, and the site still has its signers and is still known.
Replicas that do not serve go first and at once, since waiting for a stalled newcomer would make it impossible to remove. One replica alone still goes at once, so that a stolen one is refused even while another site is down.

**Test.** `KilledChangesTest.replacingEveryReplicaNeverLeavesTheZoneWithoutSignersOrUnknownToOthers` kills the command at every write. It failed without the fix.

**Cost.** Replacing three takes four rosters, and needs every site to answer before anything is removed.

**Turned down.** Two steps, as the tester suggested. A roster of six needs four signers, so removing three at once would have stopped the zone again.

The same cause [stopped signing](slow-replace-of-two-stops-signing.md) and [lost the sink](slow-replace-of-sink-loses-the-sink.md).

**The tester of the fix** found that [a dead replica](slow-replace-of-a-live-and-a-dead-replica.md) defeated it.
