# `sender withdraw` passes over a silent zone

**Found by** the tester who looked for the same mistakes elsewhere (a model).

**How it showed.** It exited with 0 and named no zone, though a silent one still honoured the sender.

**Cause.** Only the zones that answered were judged.

**Fix.** It names those that did not, and exits with 3.

**Test.** `UnknownAnswersTest.aWithdrawalNamesTheZonesThatDidNotAnswer`.
