# restart-takes-a-stale-origin

**Found by** the tester of [the fix for unfinalized shards](unfinalized-shard-pays-early.md) (a model), on real processes. That fix caused it, and no release had it.

**How it showed.** Two machines of an unfinalized shard had each been suspended for 15 s. After a plain restart of its processes, every schedule was 15 s late for good.

**Cause.** A new process took the lowest origin of its boot, in case its machine was a clone. That belonged to a process that had ended before the suspension.

**Fix.** It takes the lowest only if another replica has the same boot. Once every replica has answered, the leader drops the origins of the processes that have ended.

**Test.** `WrongClocksTest.noRestartTakesTheStaleOrigin…`.

**Cost.** Before format 6, replicas that share a boot can still be delayed in this way, if a leader of this release has not heard them all since that process ended. Its origin then looks like that of a silent clone.

**The tester of the fix.** No tester has tried it yet.
