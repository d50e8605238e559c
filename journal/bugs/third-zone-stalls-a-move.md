# third-zone-stalls-a-move

**Found by** the tester of promises (a model).

**How it showed.** A job had just moved from z03 to z01. z03 went down, and the sink restarted on its true disks. A move from z01 to z02 then had no answer until z03 was back.

**Cause.** By design, the sink held the Admit of a job that had left a zone which it awaited.

**Fix.** With an off-site log, [the gate](../cold-start-gate.md) gives zones 10 s and then holds nothing back. **Without a log the stall remains, and is wider:** the shard serves nothing until z03 is back or excused. Only z03 could know of a restore then. The README lists that limit, and `status` names the command.

**Tests.** `RestoredSinkTest.withAnOffsiteLogAThirdZoneThatIsDownStallsNoMove`, and `afterAColdStartADeadZoneHoldsUpEveryJobUntilItIsBack` for the strict gate.

**The tester's script** founds a sink with no log. A copy that runs `ledger init-offsite` and sets `offsite` was run instead.
