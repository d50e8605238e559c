# A write-off ended too soon, or never, when a Seal could not be read

**Found by** a simulator seed with an upgrade, and by reading its cause. No release had it.

A write-off becomes final once each zone has taken over all that it can (T10). For a job that was in a move, a zone first reads the Seal at the sink.

| The read | What happened | Test in `TakeoverTest` |
| --- | --- | --- |
| Failed, for a move that was aborted | The standby took itself for finished. The write-off became final, and stranded a protected job | `aWriteOffWaitsWhileAStandbyCannotReadTheSealThatItMustCite` |
| Gave nothing, since the Seal was from before format 7 | A standby that was the move's receiver tried for ever, and the write-off never became final | `norDoesASealOfWhichTheSinkHasNoCopy` |

**Cause.** The zone could not tell "the sink has no copy" from "the sink did not answer".

**Fix.** A zone is unfinished if a read was incomplete, or if it has reclaimed a Seal. Both tests failed before.
