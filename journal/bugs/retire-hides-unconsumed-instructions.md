# `job retire` hides unconsumed instructions

**Found by** the tester of the clients (a model).

**How it showed.** With the sink out of reach, it dropped two acknowledged instructions, named none, and exited with 0.

**Cause.** `Mover.retire` took no answer within 3 s for an empty inbox.

**Fix.** It waits for the sink as long as for any call, and then fails as unanswered. The message says that the job is retired.

**Test.** `UnknownAnswersTest.aRetirementSaysThatItsInboxIsUnknown`.
