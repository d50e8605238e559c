# A made-up mark hides a real one

**Found by** reading the journal.

**How it showed.** In the simulator, one worker reported a very high mark that the sink never gave. The zone dropped another worker's true mark for it, and the restored sink did not halt.

**Cause.** A zone kept one mark for all its workers, and one for all its relays.

**Fix.** It keeps one for each, and shows them all.

**Test.** `RestoredSinkTest.andOneThatIsLowerThanAnotherWorkersMadeUpMark` fails without the fix.

**Cost.** A probe has up to 64 marks. Past that many sources the lowest gives way. Before format 6 a zone keeps two, and a shard of 0.4.0 reads eight.

**The tester of the fix.** No tester has tried it yet.
