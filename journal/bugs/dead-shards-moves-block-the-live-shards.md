# dead-shards-moves-block-the-live-shards

**Found by** the tester of the core (a model). Rank 3.

**How it showed.** With one of two shards down and a new leader in z01, 12,288 moves of that shard's jobs waited for z02. Every move to z02 of the live shard's jobs was then refused as overload, for two minutes.

**Cause.** Moves that wait for their shard were set aside so as to hold up no others, but still counted towards the one limit for each receiver. It is the mistake of [moves-to-closed-zone-block-all](moves-to-closed-zone-block-all.md), by shard.

**Fix.** They are counted by shard. A move whose shard is ready competes only with others whose shards are (`Waiting.countAheadOf`).

**Test.** `ShardsTest.aFullLineOfMovesThatWaitForADeadShardLeavesRoomForTheOthers` was refused before the fix.

**Cost.** Twice as many moves can wait for one receiver, within the same bound of 50,000.

**The tester of the fix** (a model) reran the script and its control.
