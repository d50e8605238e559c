# copy-waits-for-a-dead-source

**Found by** the tester of [the fix of K22](K22.md) (a model), which caused it. It was never released.

**How it showed.** The leader died while a replica was copying its rows. The other two elected a leader, but committed nothing for 30 s, while the copy kept dialling the dead one.

**Cause.** The wait was judged as a cost to the copy alone. With the source dead, the copying replica is half of the majority.

The first fix gave a source 2 s after its link broke. That left one which freezes, and so breaks nothing: it held the copy for 30 s, and the next attempt picked it again, as in 0.3.0.

**Fix.** A copy hangs up on a source that has answered none of Raft's pings for 2.5 s, or twice the election timeout, while another replica is in touch as leader. That covers both.

**Turned down.** A shorter wait for each part of the copy, which would take a slow disk or link for a dead one.

**Tests.** `CopyTest.aCopyDoesNotWaitForASourceThatHasDied`, and `norForOneThatHasFrozen`, which had not moved on after a minute.

**Cost.** A source that answers pings but refuses the copy's connections is tried for 30 s again.
