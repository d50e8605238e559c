# In the Node worker, half a character stopped other jobs

**Found by:** the third tester of clients (a model).

**How it showed:** A step cut its reference inside an emoji. The sink ended the stream at each copy of that write, and 11 of 20 sound jobs paid nothing. An amount of 1999.9999999999998 was paid as 1999, and `'12,50'` as 12.

**Cause:** The encoder checks nothing, and the worker passed it whatever a step returned.

**Fix:** `checked.js` fails a step that would be encoded as something else, or in too big a message. A failure's own text is mended, since it too is cut.

**The same tester's lead:** The worker sent each late write again every second, and asked every 10 ms after `NOT_YET`, both against the protocol. It now repeats a write only on a new stream, after a refusal, or once a later one is answered (`writes.js`), and its pauses grow.
It also still had [the Java worker's mistake](fast-job-pages-on-a-far-sink.md) about jobs with no delay, which is mended in the same way.

**Tests:** `checked.test.js`, `writes.test.js`, and `worker.test.js`, which runs the whole worker against a scripted zone and sink. `NodeWorkerIT` runs them.
A second reader (a model) saw them fail with each of these taken out: the checks of text and amounts, the call of `checked`, the mending of a failure's text, the rule for repeats, the repeat on a new stream, and the growing pause. The count of lateness has no test.

**Cost:** None.
