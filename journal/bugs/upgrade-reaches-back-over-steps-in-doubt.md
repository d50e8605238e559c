# A new version reached back over steps in doubt

**Found by** the simulator, in two seeds. No release had it.

**How it showed.** A shard was recovered from a log that ended at a job's step 8, though steps 9 to 11 had been confirmed. The job was upgraded, and the new version's first step was fixed at 9. A late report then put 9 to 11 in doubt.
The old version had computed them, but `ledger in-doubt` showed the new one's effects, and step 12 went on from those.

**Cause.** A late report counted until the job had paid again. Fixing a version's first step is a decision about the same steps, and did not end that time. A report comes late from a worker that its zone has given up on. An excused zone's report is also kept until the job next enters that zone, which can be much later.

**Fix.** The shard notes how often it had been recovered when it fixed the step. If that was since the latest recovery, a report counts only up to that step. Later steps are paid as new, like any that nobody reports. No reader had got them.

| Option | Verdict |
| --- | --- |
| Fix the first step again when a report comes | A worker may have heard the first answer, and would need a way to unlearn it. A report that comes after a payment must be ignored anyway |
| Refuse upgrades until every zone and worker has reported | A dead worker never reports |
| **Believe no report past that step** | Chosen. It is one rule, where every step in doubt is entered |

**The rest of its kind.** Nothing else is fixed to a step's number. A pause belongs to an epoch. Only a live job takes instructions, and it has no step in doubt. A job becomes live only with a new version, which this rule covers.

After a second recovery, the shard cannot tell such a stale report from one of the new version's own steps. It lists them in doubt with the new version's effects, which are what it would have paid.

**Tests.** `RecoveredSinkTest.aLateReportPutsNoStepOfANewVersionInDoubt` and `norDoesOneThatIsBelievedOnlyWhenTheJobComesBack`. Both failed before the fix.
