# vouch-skips-the-survivor

**Found by** the tester of the fixes to replicas (a model). Rank 2.

**How it showed.** After the fix of [vouch-cannot-revive-site](vouch-cannot-revive-site.md), an operator who followed the runbook still got no leader. For the survivor that had never stopped, the command said that it was not waiting, and did nothing.

**Cause.** The command sent a vouch only to a replica whose gate was closed. The first script passed only because it also restarts that survivor, and the unit test calls Raft directly.

**Fix.** The command also vouches for a replica that has no leader.

**Test.** `VouchTest`.

**Cost.** None. A vouch changes nothing at an open gate unless a suspended replica is vouched for too.
