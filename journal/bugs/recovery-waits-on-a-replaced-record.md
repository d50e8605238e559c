# A zone's recovery waits on a record that the sink has replaced

**Open.** Seed 1306550 shows it, and was the only one of 20,000 to fail. No payment was doubled, lost or early.

**How it shows.** The sink is destroyed, and both zones of a move are restored from backups. One zone's `zone recover` never ends, and that zone still shows a job that the other rightly holds.

**Cause.** The old sink had confirmed that zone's Admit. The recovered sink lost it, and took the other zone's Reassign at the same position. The zone's unconfirmed records begin at the very next position.
So `LostBranches` does not find the sink behind, and `Repairs.refuseRivalOf` finds no rival in the place of the sink's head. The sink answers "behind" for ever. We did not trace why it does not refuse them. It probably cannot check them under keys that the recoveries replaced.

**A way out, by reading only.** Move that job once in the zone that the sink names. The sink's head then reaches a position where the stuck zone has a rival.

**Next.** Have `refuseRivalOf` also refuse a record that comes just after a firm head, and does not name its hash. We found this after the rules of 0.5.0 were fixed, and it risks no money or data, so it waits.
This is the fourth bug in giving up a lost branch. Comparing hashes with the sink's chain, and not positions, might replace both rules.

**Test.** `FailingSeedsTest` replays that seed, which a change to the simulator can make play another run. In a script that built the same positions, the recovery ended. So the trigger has a part that we have not found.
