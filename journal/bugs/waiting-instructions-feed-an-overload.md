# Waiting instructions feed an overload

**Found by** a drill of a million instructions under faults, at 2,000 a second on four busy cores. Four minutes after the last one was sent, 173,000 still waited in the Java client. Another 246,000 had failed because too many calls were waiting for the sink. The run was stopped, so its record was not checked.

**Cause.** Each waiting instruction made work of its own, in two ways.

1. It asked the sink for its job with a call of its own, again and again. The sink answers reads only in its spare time, which was enough for a few hundred calls a second.
2. It gave up its call to the zone after 5 s, and sent another. The zone still worked on the first. So once the zone was 5 s behind, every answer came too late.

I first fixed only the first cause, and that made the run worse: 650 instructions were acknowledged in five minutes. The slow reads had been holding back the second copies. The machine was also busier then, so the two runs do not compare exactly.

**Fix.** Reads of the sink share a call once sixteen are open. An instruction keeps one call open for as long as the sink says that the zone has the job.

**Test.** `JobClientTest.aSlowHolderGetsNoSecondCopyOfAnInstruction` failed on the old code. `HeadLookupsTest` fails if reads never share a call.

**What remains.** An instruction whose job is sealed still asks the receiver up to ten times a second.
