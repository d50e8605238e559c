# The simulator

**Problem.** The races that break a handoff need three or four unlucky events within milliseconds of
each other. A drill on real processes meets few of them, and cannot repeat the one that it met. The
spin model tries every order, but of a sketch: it has no rosters, relays, workers' streams or resends,
and each bug below lay in one of those.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| Raft | Run three real replicas for each site; or keep one log, and model what Raft guarantees | The second. Three replicas triple the signature checks, and Raft has a simulator of its own. What the core can see of Raft is kept: entries lost or committed with a dying leader, a deposed leader that runs on, a new one with nothing but rows. |
| Followers | Apply each entry twice; or replay the log at the end | Replay, in a quarter of the seeds. It also shows any row that depends on whether the state was reloaded. |
| Signatures | A stub; or Ed25519 | Ed25519. A stub would have needed a seam in `lineage` for tests alone, and two of the bugs were about which roster signed what. |
| What checks trust | Zones' answers; or commits | Commits: each leaf as it is applied, and each row as the sink writes it. A check then fails at the step that broke it, not at the end. |
| Mix of events | All kinds in every seed; or a random subset | A subset, with half of the events in bursts. With all kinds at once, cuts starve the moves that the other faults should hit. This was reasoned, not measured. |
| Scripts | Mocks around each class; or the simulator with taps on its network | Taps. A script gets every check for nothing, and ends by requiring that all settles. |

A seed has about 38 records and 26 simulated seconds, and takes about 27 ms of a core.

## What it found

| Bug | How it showed | Fix |
| --- | --- | --- |
| A job went A, B, A while the sink was away. B's envelope carried A's own Seal back, and A put that copy in place of its own record. A then changed keys. The sink refuses old keys, and nobody could sign the Seal again, so the job never ran. | Suspected on reading; `SETTLES` in 14 of the first 3,000 seeds | "Keep a zone's own record when a peer carries it back" |
| An advance signed by old keys arrived after the new roster. The sink took the peer's Seal, skipped the Admit, and said TAKEN. The leader counted that as the whole answer, and never asked again. | Reading, then a script. 3,000 seeds had missed it. | "Resend a half-taken advance, and believe less of a relay" |
| A relay's FORKED was ignored, but its TAKEN was believed in full. A false head disputed the job; a false last step made the worker skip steps, and fail for good. | Reading, then a script | The same commit |
| A worker gave up on a stream and opened another. The first stream's opening message came late and displaced the second. The worker's heartbeats kept it alive, but it got no order again. | Reading. Once workers redialled in the simulator, `SETTLES` in 837 of 8,000 seeds | "Let a worker's live stream win back its place" |
| The receiver skipped the look-up of a stored verdict when the job's row equalled an empty one. The relay fix above made such rows possible, and a late envelope then got a second verdict: a fork. | `ONE_CHAIN` in 15 of 12,000 seeds, a minute after that fix, with every script passing | "Remember a verdict even if the job's row is empty" |
| The state of a disputed job stayed on disk for ever once the true branch arrived. | Reading, then a script | "Erase a disputed branch's state when another replaces it" |
| A liar's branch made a zone seal epoch 9 twice. The first Seal's settlement shared an entry with the second Seal. The leader found moves by epoch, so it closed the new one and resent the old, whose state was erased. We had guessed that the two shared a state, and they did not. | `NO_CRASH` in seed 70054, one of 140,000 | "Let no lying peer crash or stall a zone" |
| A peer that padded its bundles made an advance too big for the sink, which refused it for ever, with the honest jobs packed beside them. | Reading for the rest of that kind, then a script | The same commit |

The fifth is the case for having a simulator: a fix that looked safe, in another class, broke the
main promise. The fourth is the case against trusting one: it found nothing until it was taught the
fault. The fuzzer (400 seeds of 1,200 messages) found no crash.

## What it missed

A drill found this one. A job's last payment landed after its Seal, and its Admit reached the sink
through a relay. The new worker sent that step again, heard REPEATED, and slept for a whole period.
Simulated jobs had periods of at most 4 s, so the pause fitted inside the 30 s allowed. Now a fifth of
them pay hourly, and every epoch that stands must have paid. With "Tell a new holder that an earlier
epoch paid its step" reverted, `SETTLES` fails in 7 of 1,000 seeds.

## Wrong guesses

- The checks first read a zone's new leaves after an entry was applied. A leader answers during the
  apply, so 115 of 500 seeds reported a true "returned" as false.
- Signatures first took as long as a commit. With "signing before commit" planted, no certificate
  ever left early, and another check caught the bug only by its side effects. Signatures are now
  faster than commits, and are checked as they are made.
- A worker first stayed with a frozen leader for ever, which real heartbeats prevent.

## Limits that it showed

- A zone restored from a backup can tell its own client "done" for a branch that the sink then
  refuses: any reply that shows the old epoch ended satisfies R6. Nothing is paid on that branch.

## The last rounds before 0.3.0

About 140,000 seeds ran on its first move path, and five failed. All five are fixed.

After the speed work, seeds 7,000,001 to 7,100,000 ran at 91b8fde5. Two failed, 7013013 and 7073299: a zone sealed a move whose client had heard a refusal. We suspected the new filter in front of stored refusals.
Both zones had been restored from a backup older than the refusal, which is outside the promises, and this check alone had not been told so. It now forgets the refusals of a restored site, and of no other. All 100,000 then passed.

`custody scenario chaos --jobs 30000 --seconds 200` ran at fe92c397, each time with every process on one 8-core virtual machine. No run broke a promise, and no payment was doubled, lost or early.

| Seed | Shape | Moves a minute | Done | Copies of rows | Longest stall after a fault, s |
| --- | --- | --- | --- | --- | --- |
| 92001 | 3 zones | 90,000 | 304,191 | 7 | 2.7 |
| 92002 | 3 zones, 2 shards | 90,000 | 301,254 | 3 | 3.8 |
| 92003 | 3 zones | 90,000 | 287,901 | 6 | 13.8 |
| 92004 | 3 zones | 90,000 | 322,558 | 2 | 6.1 |
| 92005 | 3 zones of 5 replicas | 60,000 | 171,579 | 4 | 4.2 |
| 92006 | 4 zones | 90,000 | 294,152 | 6 | 7.2 |
| 92007, at 91b8fde5 | 3 zones | 90,000 | 289,139 | 3 | 2.6 |
