# returned-move-hears-disputed-after-write-off

**Found by** the tester of the fixes to evidence (a model). Rank 3. The wrong word came with the fix of [displaced-seal-hears-done](displaced-seal-hears-done.md).

**How it showed.** While the sink is cut off, a job comes from z03 to z01, is refused by z02, returns and is retired. z03 is written off by force. The move to z02 hears `DISPUTED`, though the job has one branch. And z01 calls the job `RETIRED`, though the sink never took the Retire.

**Cause.** A move whose Seal the sink will never take tells stranded from disputed by the job's standing. `Sender.strand` changed that for a held, sealed or departed job, but not for a retired one.

**Fix.** From format 4, a job whose Retire the write-off kept from the sink is stranded, with no state, like one that was stranded first and retired afterwards. A move that waits for that Retire hears `STRANDED` too. It costs nothing.

**Test.** `WriteOffTest.norDisputedIfTheJobHasComeBackAndBeenRetired`. Without the fix it fails on "retired" for a Retire that the sink lacks. With only the standing mended, the waiting move heard `DISPUTED`.

**Limit.** The sink never learns of that Retire, so the write-off lists the job as owing. The retirement's answer has `retired` set and the status `STRANDED`, as for any stranded job. Whoever makes listed jobs again must leave out those that they meant to end.
