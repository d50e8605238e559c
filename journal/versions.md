# Versions of a job's code

The rule is J4 in [the manual](../docs/protocol.md#live-jobs), and [versions.md](../docs/versions.md) has the procedures.

## The problem

A tester (a model) changed a jar on 0.3.1. After a clean stop the change took effect, and nothing said so. After a crash every job failed, since its replay differed. These are two problems: a job needs a way to change its code, and a zone must notice code that changed without one.

None of the options below was timed. Only the chosen ones were built.

## Who knows a job's version

| Option | Why not, or what it costs |
| --- | --- |
| Zones keep each job's versions, as planned | The list must travel in envelopes, standby copies, takeovers and a zone's recovery. Each would be a way to lose it, and a lost one runs the wrong code |
| The sink keeps them, and zones learn them from failed starts | A zone would guess where a job can run |
| **The sink keeps them, and a zone requires every version that it accepts** | It is coarse. While two zones' lists differ, no job of that kind moves one way, even one that would fit |

A job's needs are always within its zone's list, so comparing lists is enough. Placement did not change at all: a worker or a zone that lacks code counts as lacking the kind.

## What notices a changed jar

| Option | Why not, or what it costs |
| --- | --- |
| A warning in `status` | The wrong payment is made by then |
| One list of builds at the sink | The first zone to report a kind would decide for all, and could stop the others' jobs |
| A fingerprint in each lineage | Auditors would like it. But a patched library would need a record for every job |
| A hash of only the job's class | It misses helper classes and libraries |
| **A list in each zone, of whole jars** | Every deployment of a changed jar needs `code accept`, even if only another kind changed. The worker's `/readyz` fails until then, so a rolling deployment stops at its first worker |

## Fixing a version's first step

My first draft fixed it when the sink took the Reassign. A recovery breaks that. The zone brings the Reassign again before it reports the lost steps, so the new version would be dated too early. It would then run on a stored state that was never converted.

So the first step is fixed when a worker asks, which is after the recovery's reports. The worker hears it only once it is shipped. `aNewVersionTakesNoStepUntilItsFirstStepIsShipped` covers this.

A worker that has more than version 1 of a kind asks at every Start. That is one more message to the sink for each move, and one more round trip before a payment that is due on arrival. Other workers never ask.

## What the seeds check

About a seventh of the seeds deploy two more versions. Zones accept them at random times, and jobs are created and upgraded under the usual faults. The books work out each payment from the version that the lineage states, and never read the sink's list.
