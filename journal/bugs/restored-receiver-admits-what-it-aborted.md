# restored-receiver-admits-what-it-aborted

**Found by** the fixer of [displaced-seal-hears-done](displaced-seal-hears-done.md) (a model), in the simulator. **It was fixed in 0.4.0,** as the end of this note says.

**How it shows.** A receiver aborts a Seal. The Abort reaches the sink, but not the sender. The whole receiver is restored from an older backup, gets the Seal again, and admits it. The sender says "done", and the receiver then has the job as disputed. It pays nowhere, and nothing is paid twice.

**Cause.** "Done" needs the sink's word on the Seal and the receiver's Admit, which are asked for at once. Nobody waits for the sink's word on the Admit. A zone that signs two verdicts on one Seal does just what a liar would.

**What no fix can do.** Restore the same receiver a moment later, just after a first and only Admit. The sender has heard all that it could ever hear, has said "done" and has erased the state, and the job again pays nowhere.
So no "done" outlasts a restore of the whole receiver, which is why promise 2 stops at a minority of disks.

It was first argued from this that a fix could only change the word. A second reader, the fixer of requests (a model), found that wrong. If the sink has no Abort that the sender has not heard, the restored receiver's Admit is the true one, and the job pays.

**The attempt.** That was built in `Advancer`, in about 30 lines, and run in the simulator, but not in the models. The receiver keeps its Abort from the sink, and shows only the Seal, every 250 ms, until the sender's copy of the Abort has moved the head. It gives way once either zone has new keys, since the copy of the Seal or of the Abort is then void. A healthy move costs no more.

| Story | Result |
| --- | --- |
| As above | "Done", and the job runs at the receiver |
| The fixed seeds, and seven scripts of faults, restores and write-offs | All passed |
| Either zone rotates its keys before the restore | The Abort goes to the sink, and the wrong "done" is back |
| The sender is lost before it has heard the Abort | After 110 s the receiver's `confirmed_size` was still short of its tree, and its questions had cost the sink 358 entries in 100 s |

The last is why it was not kept. `federation write-off` waits for that size, so the lost sender could not be written off in the usual way, and `status` would blame the sink. That takes one lost zone and no restore. A time limit on the wait would end the stall, but also the fix, since a restore takes longer.
It could be finished with a message by which the sender says that it has logged an Abort, and by leaving withheld Aborts out of `confirmed_size` and `unconfirmed_ms`. That changes the protocol and what a write-off rests on, and still leaves the receiver's rotation.

**Other ways, none of which was built.** The first two would change only the word: the sink keeps no Abort that it could give the sender, so the job would still pay nowhere.

| Way | Why not |
| --- | --- |
| "Done" waits for the sink to take the Admit | A second round trip in every move. At 340 ms that alone breaks promise 5 |
| The same, only for a Seal that was sent twice | A new leader cannot tell which those were unless they stay unsettled. So after any fault, sound zones would keep departed jobs' states for as long as the sink is away |
| Only the sender takes an Abort to the sink | Its copy is void once the receiver's keys are revoked, and only the receiver can sign again. A sound job would then never return |

**A variant,** which a tester (a model) found on real processes: the restored receiver aborts again. The sender's Return then cites another Abort than the sink has, so the job is disputed, and `status` calls the sound sender failing and the restored zone well.

**Fix.** None of the ways above. The receiver withholds nothing, and the sink treats an Abort as final only once it has the Return. Until then another verdict on the same Seal replaces it. [The design note](../restored-zones.md) has the details.

**Tests.** `ContainmentTest.aJobPaysWhereItWasAdmittedByAZoneThatHasForgottenItsAbort` was the known bug's test. `RestoredZoneTest.aJobReturnsFromAZoneThatHasForgottenItsAbort` is the variant. The planted bug `abort-is-final` takes the fix out, and the fixed seeds catch it.
