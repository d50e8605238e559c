# node-worker-reports-no-failing-kind

**Found by** reading (a model).

**How it showed.** A Node worker whose every step failed never set `failing_kinds`, so its zone could not rank it below a sound worker.

**Cause.** Only the Java worker had been given that optional field.

**Fix.** The Node worker follows the same rule, as the worker protocol states it.

**Test.** `worker.test.js`, which failed before the fix.

**Cost.** None.

No tester has tried the fix yet.
