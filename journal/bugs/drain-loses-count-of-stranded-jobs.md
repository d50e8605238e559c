# drain-loses-count-of-stranded-jobs

**Found by** the tester of the fixes to requests (a model), on real processes. 0.3.0 has it too. The fixer (a model) found the second case in the simulator.

**How it showed.** A drain finished with jobs neither counted nor named, and `custody drain` exited 0. Payments were safe.

1. The receiver admitted 50 jobs and was written off before the sender's Seals reached the sink. The drain ended with "0 of 50 jobs moved", though each move was `DONE`.
2. A job came from a zone that was written off before the sink had that zone's Seal, and a drain had moved it on by then.

**Cause.** An admitted move is counted once the sink has ended its epoch. The answer `STRANDED` wiped the moves that waited for that, even if the sink had taken the Seal. If it had not, the job was stranded with no state, and a drain looks only at jobs that the zone has yet to finish with.

**Fix.** The command that strands a job counts each waiting move whose Seal the sink took, and names the job in the drains of the others. That changes what a logged command does, so it begins with format 4. Older logs replay as before, and a zone has the bug until all its replicas are upgraded.

**Tests.** `WriteOffTest.aDrainCountsAMoveWhoseReceiver…` and `butOnlyNamesAJobWhoseSeal…`, each also with a change of leader. Both failed before the fix.

**Cost.** None.

**Turned down.** Having the leader keep the name in the second case would lose it at a change of leader.

**The tester of the fix** (a model) had each of 160 jobs counted or named once in five write-offs, and found [one case that it missed](drain-drops-a-stranded-job-that-came-back.md).
