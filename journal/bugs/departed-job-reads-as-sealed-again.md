# departed-job-reads-as-sealed-again

**Found by** the tester of the fixes to evidence (a model). Rank 2. The fix of [displaced-seal-hears-done](displaced-seal-hears-done.md) caused it, and no release has it.

**How it showed.** A move from z01 to z02 is done, and z01 says `DEPARTED`. The sink is cut off before z02 hears of its Admit. z02 sends the job back, and z01 aborts. Until the sink returns, z01 says `SEALED` at the old epoch, and `job show` names z01 as the job's place.

**Cause.** An envelope carries the records that its sender has not heard confirmed, here z01's own old Seal. z01 lists that copy as unconfirmed, and `JobView.hasEnded` took any unconfirmed record with the head's hash for the head itself.

**Fix.** Only the zone's own record counts. A copy is never listed while the record itself is, since `Receiver.expectCarried` stops there, so this hides no Seal that the sink has yet to judge. It costs nothing, and changes nothing that a zone applies.

**Test.** `CutLinksTest.aJobStaysDepartedThoughACopyOfItsSealComesBack` heard `SEALED` without the fix. The random runs missed it: they check that `DEPARTED` is true, but not that it lasts.
A drain asks the same method why a job has not left. A test with a drain that starts after the Abort passed without the fix too, and was dropped.

## The same mistake elsewhere

The rest of that change was read for a copy taken for the zone's own record, or an earlier record for the present one.

| Where | Why a copy does no harm |
| --- | --- |
| A move's outcome, a drain's count, refused and stranded Seals, what an arrival may displace | They go by the zone's own leaves. The test also repeats the move |
| `Moves.endIfOver` | A copy only sends it the longer way, by those leaves |
| A refusal that has the head's hash among its records | The sink refuses no record that it has taken, nor any before one |
| An answer about the head's hash | It disputes only a held job, whose head no peer can have carried here |

Two things were seen by reading and left, with no test.

- A repeated create waits for the sink if a peer has carried a copy of the Create back. It then hears the right answer.
- 0.3.0 also disputed a departed job when the sink refused another branch's copy at a lower position. The upgrade cannot tell that from a refused Seal, so a repeat of that move goes on hearing "disputed" after the job has come back. It takes a restored or lying peer.
