# sealed-moves-wait-for-a-big-zones-restart

**Found by** the tester of limits (a model), on separate machines. Rank 2: it broke promise 4.

**How it showed.** A zone of a million jobs lost its worker, and then its leader. Jobs that were sealed to it had no verdict for 40 to 54 s, and ran nowhere.

**Cause.** A new leader does not know its spare room until it has placed every job, which takes 50 s for a million. Until then it refused each envelope with "try again", with no bound.

**Fix.** Once a zone's room has been in doubt for 10 s, a sealed job that is not known to fit gets an Abort, and pays on at its sender. New moves wait unsealed, as before. The bound is on the doubt, so it covers every cause of it, such as a worker that takes long to list its jobs or to leave.

**Test.** `RoomTest.aSealedJobGoesBackInTimeIfItsReceiverTakesLongToLearnItsRoom`.

**Cost.** Such a move ends as `RETURNED` though there may have been room. A drain tries its job again.

**Turned down.** Adding up the jobs' needs in one quick pass would admit these jobs, but would mend only this one cause of doubt. Aborting at once would return moves at every election.
