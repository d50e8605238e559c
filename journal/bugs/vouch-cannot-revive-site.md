# vouch-cannot-revive-site

**Found by** the tester of storage (a model).

**How it showed.** One replica was away long enough to be suspended, and then another's machine was lost. The two that were left had their own disks, and one had every entry. Both vouches exited 0, and no leader was ever elected. `status` blamed the links.

**Cause.** A [suspended](../suspension.md) replica is not asked for its vote, and only a leader takes it back. A vouch only opened the gate.

**Fix.** `Recall`: a replica that has been vouched for counts a suspended one again, if that one says that it has been vouched for too. The election and the commit of its return then go as usual. A vouch lapses as soon as the replica has a leader.
With no leader, `status` now names the suspension.

**Why it needs the operator.** The absent replica believes in the suspension, so its survey would skip the suspended one. If it came back, and a survivor then lost its disk before it had heard of the return, a commit could be lost. `replica vouch` already asks for the word that the missing replicas are gone for good.

**Tests.** `SuspensionTest.itStandsInForALostReplicaOnceBothSurvivorsAreVouchedFor`, in which one vouch is not enough, and `aVouchLapsesOnceThereIsALeader`.

**Cost.** One flag in a replica's standing, which 0.3.0 ignores.

**Turned down.** Lifting the suspension at a single vouch. A vouch for an ordinary restart would then let a cut-off replica count while the third was only unreachable.

**The tester of the fix** found that [the command never sent the second vouch](vouch-skips-the-survivor.md).
