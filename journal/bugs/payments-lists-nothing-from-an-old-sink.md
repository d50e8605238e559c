# `payments` lists nothing from an old sink

**Found by** the reviewer of the design (a model).

**How it showed.** A healthy sink of 0.3.1 gave "No payments.", with exit code 0.

**Cause.** That release sends no `last_sequence`. The client read 0, and dropped every payment past it.

**Fix.** `CustodyClient.call` fails on a list of payments without it, and on heads without `guarded`.

**Test.** `UnknownAnswersTest.aListFromASinkThatIsTooOldFails`.

**Cost.** This client reads no heads from a sink before 0.4.1.
