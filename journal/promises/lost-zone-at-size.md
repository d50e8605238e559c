# A lost zone with 20,000 transfers each way

A tester (a model) who did not write takeovers, but wrote the confirmed exports, ran these on real processes. Each cluster had three zones that named one another, and one shard with an off-site log.
z01 drained 20,000 jobs to z03 while z02 drained 20,000 to z01. No zone could reach the sink meanwhile, so none of those moves was done when z01 was lost. z02's leader was killed during the takeover.

Each step paid a counter from its state. Every payment was checked for its step, amount, payee, due time and zone. Both verifiers read every job's export.

| | z01 cut off, and alive throughout | z01's replicas killed, and back from a backup. Its worker ran throughout |
| --- | --- | --- |
| Transfers with no verdict at the cut, out and in | 0 and 8,624 | 0 and at most 5,440 |
| Jobs left | None, after 8.6 s | None, after 7.6 s |
| Exports confirmed without z01 | All 40,040 | All 40,040 |
| Payments, all exact | 193,160 | 449,440 |
| After z01's return | It let go, and the audit passed. Each new confirmed export began with the old one | It ran nothing, and the audit failed, since `zone recover` did not exist yet. [Exports stalled](../bugs/export-waits-for-a-restored-zone.md) |

Flow control kept the transfers that had no verdict under 10,000. More would need a long round trip, which was not tried.

The second story was played again with 640 jobs, once `zone recover` existed and the stall was fixed. z01 then let go of every job, the audit passed, and all exports were confirmed and agreed.

In both runs, a search of the disks and the off-site log found no state in a zone whose policy barred it, or at the sink. In a run with 240 jobs, withdrawn copies had left every disk after 119 s of real time.

| Small version | What it keeps |
| --- | --- |
| `LostZoneDrillIT` | The destroyed zone, with 1,000 jobs. Its workers die too |
| The outside check's `STANDBY_TAKES_OVER` | The zone that is cut off, with no transfer in flight |
| `TakeoverIT` | Confirmed exports from before and after the zone's return |
| `StandbyCopiesIT` | The search of the disks, with the wait shortened |

## Planted bugs

| Rule | In `lab/planted/` |
| --- | --- |
| T1 | `state-given-to-any-zone`, `any-zone-takes-over` |
| T2 | `torn-copy-acknowledged`, `copy-counted-after-return` |
| T3 | `copy-sent-against-rules`, `copy-logged-against-new-rule` |
| T4 | `report-before-copy`, `late-report-erases` |
| T5, T7 | `takeover-needs-no-absence`, `any-zone-takes-over` |
| T8 | `takeover-opens-the-next-epoch` |
| T9 | `admit-not-brought`, `verdict-taken-during-takeover` |
| T11 | `unshipped-head-confirmed`, `abort-confirmed` |
| T13 | `sender-erases-on-admit` |

Random seeds catch one bug each of T2, T3 and T4. The simulator's scripts catch the rest.
