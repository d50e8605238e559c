# cold-zone-confirms-a-policy

**Found by** reading (a model), and shown in the simulator by the fixer of restored zones (a model).

**How it showed.** A zone was started on a backup, and confirmed a new rule before it had heard from any site. Once its true disks were back, the rule was gone and nothing said so.

**Cause.** Only a zone that already knew of its restore refused a policy.

**Fix.** A cold zone first waits until it has compared with a shard, since each shard keeps its policy's version. After 4 s it refuses the call, and says why.

**Test.** `MistakenRestoreTest.aColdZoneConfirmsNoPolicyThatItsTrueDisksWouldLack`, which failed before the fix, and `aSoundOneTakesItAsSoonAsItHasCompared`.

**Cost.** A zone that starts cold while the whole sink is away takes no policy. It creates, sends and admits no job meanwhile.

**The tester of the fix** (a model) found that a new zone refused its first policy until the sink knew it. A zone with no record and no peer's advert now takes one at once, as `aNewZoneTakesOneBeforeAnySiteKnowsIt` checks. A backup of that age has the same bytes, and does so too.

**Left as it is.** A cold or restored zone can still be closed, since that is how an operator keeps jobs out until a rule can be set. It also takes new descriptions, which it may need in order to hear anyone. The runbook says that the true disks lack those changes.

## The code of the refusal

The outside check failed when every site restarted and the sink took over 4 s longer than a zone. The zone refused a policy with `FAILED_PRECONDITION`, which tells a program to stop, though the cause passes by itself.
It now answers `RESOURCE_EXHAUSTED`, as a cold shard does, so clients wait and repeat. `aColdZoneConfirmsNoPolicyThatItsTrueDisksWouldLack` checks the code.
