# The upgrade's stop shifts every schedule

**Found by** the tester of the operator's tools (a model), as a bug or a gap in the manual. After an upgrade from 0.2.0 with a stop of 20 s, a job that pays each second had paid 15 steps where the calendar gave 49.

**Not a bug, and the code is unchanged.** 0.2.0 kept no schedule. Its manual says that a delay is pacing, and that after an outage a job takes one step and resumes its pace with no burst. So those steps were never due. [The manual](../../docs/sink.md#due-times) now says where such a job's schedule begins.

Beginning it at the last old payment was turned down. That time is one leader's unchecked clock, and a job that had been failed for months would pay them all at once, which its owner was promised would not happen.
