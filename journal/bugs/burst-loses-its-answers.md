# burst-loses-its-answers

**Found by** the tester of the later fixes to calls (a model), as a note. Rank 3.

**How it showed.** With no fault, a Java client sent 30,000 `RetryJob` calls at once to a cold leader. About 25,000 failed with "its first answer was lost".

**Cause.** Calls wait for a barrier, which shows that the leader still leads, and all that one barrier covered ran in one turn. With a line in the operators' log for each, that took seconds. The client heard nothing, dialled again, and could then not trust a "no". That the client had been idle was not the cause: the first burst fails, and later ones after the same pause do not.

**Fix.** A barrier's steps stop after 50 ms, and the rest go first at the next barrier.

**Test.** `BarriersTest.aLongLineTakesSeveralTurnsAndKeepsItsOrder`, which failed before the fix.

**Cost.** One more round trip inside the site for each 50 ms of such work. The limit of 100,000 waiting steps now includes those whose barrier is under way.
