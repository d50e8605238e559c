# K12: one replica that kept a halt spreads it over the true data

**Found by** the project's own records. An operator puts two replicas' true data back and leaves the third as it was. The third has been through more elections, so its log becomes the floor, and replaces the only true copies. The cure was a sentence in the runbook.

**Fix.** A replica that has applied a halt notes beside its vote that its history is condemned, and says so when a starting replica asks for its standing. A replica that has other data takes no floor while it has such an answer: not from the survey, from a leader, or from a vouch. It waits, and `status` names the replica to empty. Condemned and empty replicas accept each other, so a halted shard still restarts, and can be read.

| Turned down | Why |
| --- | --- |
| Not logging the halt | The third log wins by its term, halt or no halt |
| Refusing to start on halted data | The runbook needs a halted shard's payments and heads |
| Having the third erase itself | It cannot know that the others are true: they may only have missed the halt |

**Tests.** `StandingTest.aCondemnedLogDoesNotReplaceOneThatWasPutBack`. `RestoredSinkIT.itPaysOnOnceAMajorityOfItsTrueDataIsBack` now leaves the third replica running until `status` names it.

**The model,** `lab/models/halt.cc`, was written afterwards, and broke the rule in two ways. If the condemned replica is away while the others are vouched for, it wins their votes when it returns. And if it leads, its offer of a floor can arrive before its standing does. So every message now says whether its sender is condemned, and a replica with other data ignores all but surveys, unless it was already following that leader. `StandingTest.norDoesOneThatWasAway…` and `norALeadersWhoseStandingIsSlowToCome` failed before. The model has three replicas: with five it did not finish in 100 s.

**What remains.** A restored replica that never applied the halt is not marked, and needed [another fix](waiting-false-replica-replaces-true-data.md). A shard with no true majority left cannot go on: zones do not send confirmed records again.

**Cost.** A replica that was down when its shard halted waits until it is emptied.
