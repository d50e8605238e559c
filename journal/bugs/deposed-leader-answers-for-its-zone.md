# deposed-leader-answers-for-its-zone

**Found by** reading, while the simulator's restores were written. 0.3.1 has it too.

**How it showed.** A zone's leader was paused and replaced while the zone had no worker. It woke after the sink's cold start, and answered for its zone with its old marks. The sink stopped waiting, though the real leader may have had a newer mark.

**Fix.** A leader answers only after a read barrier that began after the question.

**Test.** `RestoredSinkTest.aDeposedLeaderCannotAnswerForItsZone`, which failed before the fix.
