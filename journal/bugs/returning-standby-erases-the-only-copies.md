# returning-standby-erases-the-only-copies

**Found by** the tester of lost zones (a model), in 0.5.0. It showed in 3 runs of 5.

**How it showed.** A holder was cut off from one standby for two minutes, and began to copy everything to the other over a narrow link. The cut healed, and the first standby erased copies that had no successor. The holder was then destroyed, and 34 to 42 of 250 jobs had no state anywhere.

**Cause.** A holder called every other copy of a job needless once it had tried for two minutes, counted from the job's arrival. So for an old job the time was up as soon as its copy was withdrawn.
The same timer erased the copies in a replaced standby while a large zone was still copying, and a sender's state while the receiver's standby was down.

**Fix.** `Copier.endsLastCopy`: a job's last copy goes only if no standby may have the job, or if the rules bar the job from the zone that has that copy. The two minutes apply only to the second case.

**Not chosen.** Restarting the two minutes when a standby is replaced. Copying 500,000 jobs takes about four.

**Tests.** `StandbyCopiesTest.aStandbyThatReturnsErasesNoCopy…`, `norDoesAStandbyThatWasReplaced` and `theLastCopiesStay…`. Each failed before the fix. The simulator's `LAST_COPY_KEPT` had excused any erasure after two minutes, and excuses only a barred copy.

**Cost.** A sender or a former standby keeps states for as long as the holder's standbys are down.
