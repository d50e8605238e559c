# `job show` calls a paused job running

**Found by** the tester of the clients (a model).

**How it showed.** While the sink was silent, a job that was paused at step 3 showed as running at step 0, with exit code 0.

**Cause.** `Locator.askSink` gave null, and the sink's fields stayed at zero.

**Fix.** It gives the job or else a reason, which `locate` passes on as `sink_problem`. The command leaves those fields out, and exits with 3. The same goes for a row that the off-site log lacks.

**Test.** `UnknownAnswersTest`.

**Cost.** `job show` exits with 3 while the sink is away, and for a paying job while its log is.
