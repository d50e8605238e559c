# removed-newcomer-stays-a-member

**Found by** the reviewer of the code (a model), from a lead of the tester of storage.

**How it showed.** A new replica stalled as it caught up. `replica remove` exited 0 across a restart of the leader. At the site's next restart every replica waited for the removed one's answer.

**Cause.** `Membership` compared the description with Raft's voters only. The new leader saw no difference, so the learner stayed, and surveys wait for learners. A leader also let a change that was out of date run until it gave up.

**Fix.** Each leader asks Raft for the described members once, whatever its voters are, and acknowledges only when that change has ended. A newer description replaces a change that is under way, as a change of leader always could.
The learner [finds out, and exits](removed-damaged-replica-keeps-states.md).

**Tests.** `MembershipTest`, whose two tests failed before the fix, and `StandingTest.aNewerChangeTakesBackALearnerWhichThenFindsOut`.

**Cost.** In a leader's first second, a description is acknowledged up to a second later.

**The tester of the fix** read it, and saw that a change could fail between two looks at its future, and so be acknowledged. It is now looked at once.
