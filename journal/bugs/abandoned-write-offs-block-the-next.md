# abandoned-write-offs-block-the-next

**Found by** the tester of lost and restored zones (a model), on real processes.

**How it showed.** Two zones were lost. After 1,049 calls for the first whose callers had gone, the write-off of the second was refused as overload, so neither could become final.

**Cause.** All waiting calls shared one allowance, and a leader does not learn that a caller has gone.

**Fix.** The allowance is shared out by the zone and by what the call waits for. Calls that wait for other zones therefore keep out only more of their own kind, and all are released at Final.

**Test.** `WriteOffStagesTest.callsThatWaitForOneWriteOff…` failed before the fix.

**Cost.** None.

**Turned down.** Letting waiters expire needs an answer for a call that has taken effect and is not done. A refusal would say that nothing changed, and a reply that the write-off is final.

No tester has tried the fix yet.
