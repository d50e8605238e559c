# unprintable-error-ends-the-node-worker

**Found by** the tester of clients (a model), by reading. It was shown with the whole worker and a scripted zone.

**How it showed.** A step threw a symbol, or an object with no prototype. The Node worker's process ended, and its other jobs stopped with it.

**Cause.** The handler of failed steps turned the value into text, which threw again.

**Fix.** The job fails, and its problem says that the value cannot be printed.

**Test.** The last case of `worker.test.js` failed before the fix.

**Cost.** None.

No tester has tried the fix yet.
