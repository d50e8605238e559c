# A copy that the bank refuses keeps its turn

**Open.** Found by a reader of the project's own records (a model), and shown on real processes of 0.5.0. Rank 2.

**How it shows.** The bank's gateway answers 403 to the copy of `custody deliver` that has the turn, and would serve the spare. Nothing reached the bank for 100 s, until the first copy was killed. `status` blames the bank.

**Cause.** `Turn.advance` gives way only when the copy cannot connect. Any status but 200 counts as a failed request, which a payment may have caused.

**Left to try.** No fix has been tried. Treat 401 and 403 as a failure to connect, since they are about the caller. Giving way after every kind of error was [turned down](refused-copy-keeps-its-turn.md): each new turn begins the search for a payment that is to blame again.

**Test.** `HttpBankTest.aBankThatRefusesTheCallerIsUnreachable` is marked as a known bug. It shows how a 403 is taken, and runs no second copy.
