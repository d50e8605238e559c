# restored-receiver-admits-what-it-aborted

**Found by** the fixer of [displaced-seal-hears-done](displaced-seal-hears-done.md) (a model), in the simulator. **It is open.**

**How it shows.** A receiver aborts a Seal. The Abort reaches the sink, but not the sender. The whole receiver is restored from an older backup, gets the Seal again, and admits it. The sender says "done", and the receiver then has the job as disputed. It pays nowhere, and nothing is paid twice.

**Cause.** "Done" needs the sink's word on the Seal and the receiver's Admit, which are asked for at once. Nobody waits for the sink's word on the Admit. A zone that signs two verdicts on one Seal does just what a liar would.

**Why no fix makes such a "done" true.** Restore the same receiver a moment later, just after a first and only Admit. The sender has heard all that it could ever hear, has said "done" and has erased the state, and the job again pays nowhere.
So no "done" outlasts a restore of the whole receiver, which is why promise 2 stops at a minority of disks. A fix could only change the word for the first order of events.

**Ways to change that word, none of which was built.**

| Way | Why not |
| --- | --- |
| "Done" waits for the sink to take the Admit | A second round trip in every move. At 340 ms that alone breaks promise 5 |
| The same, only for a Seal that was sent twice | A new leader cannot tell which those were unless they stay unsettled. So after any fault, sound zones would keep departed jobs' states for as long as the sink is away |
| Only the sender takes an Abort to the sink | Its copy is void once the receiver's keys are revoked, and only the receiver can sign again. A sound job would then never return |

**Test.** `ContainmentTest.norDoneFromOneThatHasForgottenItsAbort`, marked as a known bug, hears `DONE`.
