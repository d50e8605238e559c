# alarm-outlives-write-off

**Found by** the tester of keys and evidence (a model), and the tester of operators' procedures (a model).

**How it showed.** After the runbook's whole cure for a restored zone, `status` failed at every other zone and the audit exited 1, for ever.

**Cause.** Nothing removes an alarm, and nothing that read one asked whether its zone was written off.

**Fix.** Health, the metric and the audit pass over alarms about a written-off zone. The proof stays in `GetZone`.
The same was true of a false branch that the restored zone had sent to a sound one: its dispute paged for ever, and its fork failed every audit. That dispute is no longer counted, and the lineage is incomplete.

**Test.** `RunbookIT.aJobIsDisputed`. With `Health` made to count those alarms again, it failed at the last `status`.

**Cost.** A later fork of that same job is not reported.

It missed [one case](dispute-outlives-write-off.md).
