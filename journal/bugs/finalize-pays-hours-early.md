# finalize-pays-hours-early

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** Under 0.3.1 a sink rebooted with clocks 8 hours ahead, which were then set right. Much later, with every clock right, `finalize` paid 20 of 20 steps 8 hours early. Before that, `status` called those steps overdue, and the runbook said to finalize.

**Cause.** 0.3.1 took the jump forward for an outage, and logged only the jump back. Format 4 never moves a due time back, so that was harmless. Format 5 applied the whole offset.

**Fix.** A shard that leaves format 4 stores its offset, and due times move only with later changes (`Offset`, `SetBack`). Heads show the due time that is in force. The command of 0.4.0 asks for format 5, and is refused if the date was set back.

**The rest of its kind.** In format 4, a jump forward after a jump back also shortened delays. The date now follows neither. A step after one of 0.2.0 counted from the offset too, and now never comes sooner for it. The other rules that format 5 changed are about records, and none reads a time.

**Shards that 0.4.0 finalized.** They did not store that offset, and the damage looks like an honest setting back. So `DueTimeCheck` errs late. On the way to format 6 it visits each job once. It raises the next due time to the lesser of the stored one and the one in the job's last payment, which it fetches from the archive if need be.

| Turned down | Why |
| --- | --- |
| Format 4's rule for every row, with no visit | A row that was written since looks like an old one. Every job of a shard whose date was once set back by a year would stop for a year |
| The last payment's due time alone | It is a year ahead if the clocks were |

**What cannot be mended.** A job that has paid since 0.4.0 finalized its shard keeps the earlier schedule. Its payments look the same as after an honest setting back. If the date has moved forward since, that much less is given back.

**Tests.** `FinalizedDueTimesTest` compares every due time for formats 1, 3, 4 and 5, after three jumps in every mix of directions. It logs the jumps as those releases did, and does not run them.

**Cost.** Format 6. A job that 0.3.1 began under fast clocks stays as late as it was: finalizing no longer frees it. If the operator asks for the repair, a job that had not paid since an honest setting back becomes later by that much.

**The tester of the fix.** It (a model) found [finalize-delays-a-sound-schedule](finalize-delays-a-sound-schedule.md). It only read the way from format 4. By its reading, the repair waits at an archive file that cannot be read, and so do the jobs after that one.
