# A rejection that a job had heard was listed as unheard

**Trigger.** The sink is recovered from an off-site log that has lost its end. In the lost part, a live job had heard of a rejection, and had paid again.

**Harm.** The place of `custody deliver` goes back with the log, so the bank gives the rejection again. Once the job was retired, as the manual says, the answer was kept because "the job has ended". An operator who acted on it would pay a third time. A tester, which was a model, found this before any release.

**Cause.** The sink knew that it had lost what those steps saw, but the list of answers did not ask.

**Fix.** Nothing can tell whether the job heard it. So such an answer is kept with a reason that says so, and is put in no inbox. The test is `DeliveryTest.anAnswerThatALostStepMayHaveConsumedIsNotCalledUnheard`.
