# refused-create-makes-the-job

**Found by** the tester that checked a record of requests (a model).

**How it showed.** A create timed out while the sink was away. Its repeat was refused because the zone was closed, and the first copy made the job once the zone had opened.

**Cause.** Copies of a create did not join. The refusal went out although the leader knew that another copy had the id in hand.

**Fix.** Copies join ([An answer is final](../final-answers.md)). That is not enough, since `job create` draws a new request id for each run. So a refusal also waits for any other create of the id, and is then decided again.

**Test.** `FinalAnswersTest.aRepeatedCreateIsNotRefusedWhileTheFirstMakesTheJob`, with the same id and a new one, and `aLateCopyOfACreateSharesTheAnswerOfItsRepeat`. All failed before the fix.

**Cost.** The leader hashes each create once more.

**What its tester found.** By reading, a repeat that joined could hear a refusal whose cause had been mended before it was sent. A refusal is now checked again as it leaves.
