# A refused instruction is paid

**Found by** the tester of the clients (a model).

**How it showed.** An instruction was sent once. The zone was cut from the sink while the reply was on its way, and the job paid and ended. At the heal the caller heard "has ended", as a refusal.

**Cause.** `SendHandler` sent the lost call again, and passed on the answer to that copy.

**Fix.** Each instruction counts the copies that have left. While one is unanswered, anything but an acceptance becomes `DEADLINE_EXCEEDED`. See [the rule](../what-a-refusal-means.md).

**Test.** `ExpiredCallsTest.anInstructionWhoseFirstAnswerWasLostIsNotRefused`.

**Cost.** Such a caller must look at the job's history, or send again.
