# transfers-omits-a-move-that-awaits-the-sink

**Found by** the tester of clients (a model), on real processes. 0.3.0 has it too.

**How it showed.** The sink died just before a move. The job was admitted, and the move got no answer. `transfers` said "No unsettled transfers", while `job show` called the job sealed.

**Cause.** The Admit closes the transfer, but the answer also needs the sink's word. The list had transfers and unsealed moves, and this was neither.

**Fix.** An open request in that state is listed too, as waiting for "the sink".

**Test.** `OperatingMovesTest.soIsOneThatHasItsAdmitAndWaitsForTheSink` listed nothing before the fix.

**Limit.** The list goes by requests. A drain's jobs in that state show only in its progress, and after a change of leader a move shows again only once it is repeated. `status` names the silent sink in each case.

**The tester of the fix** (a model) saw each of 12 such moves once. By reading, a job can be listed twice if its Admit lands between pages.

Both limits ended with [transfers-misses-moves-sealed-between-pages](transfers-misses-moves-sealed-between-pages.md).
