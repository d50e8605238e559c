# A new instruction is called repeated

**Found by** sending a file of 20,000 new keys to a busy cluster of real processes, with no fault.

**What happened.** The command said "15,000 already sent, 5,000 sent". Each was consumed once, but a sender would conclude that its keys had collided and its bodies had been ignored.

**Cause.** The zone and the Java client both send a call again when its answer is late. The sink could not tell such a retry from another call.

**Fix.** A call has a random id, which the sink keeps with each key, at 9 bytes a key. A key is repeated only if another call brought it. Comparing ciphertexts would have needed no new field, but would not have covered the client's retries, which are encrypted afresh.

**Test.** `LiveJobTest.anInstructionIsNotCalledRepeatedBecauseTheZoneSentItTwice`. The planted bug `retry-called-repeated` takes the fix out.
