# suspended-sound-replica-blocks-failover

**Found by** the tester of the core (a model), on real processes.

**How it showed.** One link inside a site, from the leader to a sound follower, was cut for over two minutes. The leader suspended that follower, and then died. The other two elected nobody, though they had never been apart.

**Cause.** Silence was judged by the leader's own link alone.

**Fix.** Followers ask each voter that the leader calls silent, once a second, and report its answers. Such an answer ends its silence, and its suspension. Like any reason to take a voter back, this only proposes a membership.

**Test.** `SuspensionTest.oneThatOnlyTheLeaderCannotReachStandsInForIt`, which failed before.

**Cost.** While that link is cut, a restart of either end must rejoin through a leader that it can reach.

**The tester of the fix.** No tester has tried it yet.
