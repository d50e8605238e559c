# leader-cut-from-clients-keeps-leading

**Found by** the tester of clients' histories (a model), with [the same fault for workers](leader-cut-from-workers-keeps-leading.md).

**How it shows.** A leader that only clients cannot reach leads on. Jobs pay, and those clients' calls fail with `UNAVAILABLE` and name the replica. SIGTERM hands over at once.

**Still open.** No choice of leader fixes it. Two clients may each reach only another replica, and an idle client shows nothing. Counting clients [once stopped a zone's payments](operators-blip-hands-sink-to-unreachable-replica.md).

**It needs a feature:** followers that pass calls on to the leader. The leader would then have to take a follower's word for who is calling, and records name the caller.
A follower that relayed the connection's bytes would avoid that, since TLS would still end at the leader. It needs a tunnel in the listener, bounds for it, and a fallback in each client, so it is no small cure either.

**Test.** `CutOffClientIT` is marked as a known bug.
