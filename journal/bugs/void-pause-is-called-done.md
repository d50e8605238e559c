# void-pause-is-called-done

**Found by** a seed of the simulator. No release had it.

**How it showed.** A pause was answered "done", and the job paid on. An upgrade is answered by the same code.

**Cause.** The zone wrote the pause while it was cut off, and a standby took the job over. The job was moved back before the zone had learned of that. The zone then saw that its record had been judged and that it held the job, and concluded that the sink had taken the record.

**Fix.** A change is not done if the job has been taken over since. The caller then asks the sink, as it does for a job that has left.

**Test.** `TakeoverTest.aPauseThatATakeoverMadeVoidIsNotDoneThoughTheJobCameBack` failed before the fix.
