# Clocks, verdicts at the sink, and confirmed descriptions

Each account has its cause, options and tests.

| Problem | Choice |
| --- | --- |
| [Early after a stop and a reboot](../bugs/seed-pays-a-step-early.md) | One zone's word is logged at once, and stands only against zones that are out of touch |
| [Early after a slew, before finalizing](../bugs/unfinalized-shard-pays-early.md) | The kernels' adjustments are logged in every format |
| [A forgotten Return](../bugs/restored-sender-calls-a-returned-move-done.md), [a Takeover](../bugs/takeover-is-taken-for-an-admit.md) (C10 in the plan of the join), and [a kept state](../bugs/sender-keeps-a-state-until-it-hears.md) | One class, `TakenVerdicts`, asks the sink |
| [A confirmed description is lost](../bugs/halted-sink-confirms-a-revocation.md) | It is confirmed only at an open gate, and once it is shipped |
| [The report of a slew vanishes](../bugs/finalized-slew-is-not-reported.md) | One total in the leader |
| [Two seeds left jobs late](../bugs/accepting-clocks-postpones-unasked.md) | `clocks accept` asks |
| [Eight seeds left calls unanswered](../bugs/lost-records-are-shown-for-ever.md) | `zone recover` ends each kind |

## A recovered shard has lost count of the time (S12)

Its machines are new, so it pays only once its zones confirm the time. `ledger recover` said "serves" before that, and now waits and shows the shard's reason. No test covers that wait in the command.

The simulator restarted the processes on the same machines, and now reboots them. In one of 250 seeds with a recovery, two of three zones' clocks had jumped, and the shard rightly waited. So the simulated operator now accepts the clocks, as the runbook says. A recovery ends without knowing the time, so the shut gate never blocks that command for good (`RecoveredSinkTest.aRecoveryEndsThoughNoZoneConfirmsTheTime…`).

## Wrong guesses

- That a second zone's word could be required for a fall of the count. In the failing run the other zones are cut off.
- That a shard of format 6 could name any verdict. It keeps only hashes, and positions and epochs do not tell two hops from an Abort and a Reassign.

## What would end the lost records without an operator

A shard could wait for every peer's copies at each rotation, as it does after a forced one. One zone that is down would then keep retired keys in force. We did not try it.
With a rotation added just after each unnoticed restore, one of 500 seeds left a call open until `zone recover`, and none after it.
