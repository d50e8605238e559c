# node-worker-garbles-a-plain-byte-state

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A step made its next state with `TextEncoder`. The next step got that plain `Uint8Array`, and read "1150" as "49,49,53,48". A loan of 1,250 paid 100 and 49, and ended.

**Cause.** The worker kept the step's own objects. So a step that changed its `Buffer` in place was also computed again from the changed bytes, and one that reused an effect changed a write that had yet to be repeated.

**Fix.** `checked` calls the step with a copy of the state, and copies the state and effects that it returns.

**Test.** `checked.test.js` has a plain array, and a step that changes its state and reuses its objects.

**Cost.** Two copies of the state for each step.

No tester has tried it yet.
