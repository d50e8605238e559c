# A Takeover followed an Admit that was lost with the sink

**Found by** the simulator, in seed 4016148 at f26b1029. No release had it.

**How it showed.** A receiver was lost before it told the sink of its Admit. The sender brought that Admit, and then took the job over as the receiver's standby. The sink was destroyed before it shipped either record. The job never paid again, and the receiver's write-off never became final.

**Cause.** The recovered sink had only the Seal, so it could not judge the Takeover. The sender would have brought the Admit again. But it skipped every job whose Takeover was pending, and it began no new search until all were judged.

**Fix.** When the sink cannot judge a Takeover, the zone looks that job up again. It then brings the missing verdict, or reminds the zone that has it.

**A wrong guess.** The first fix only stopped the skipping. The seed then passed, but the scripted test did not.

**Test.** `RecoveredSinkTest.aSenderBringsALostAdmitAgainThoughItsTakeoverIsPending`, which failed before the fix.
