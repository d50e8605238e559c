# Canaries replace rehearsals

## The problem

A drain must not stop a zone's jobs by sending them to a worker that cannot run them. But a failed step looks the same whether the job or the worker is at fault.

Release 0.4.1 had the receiver's worker *rehearse* an arriving job's step before the Admit, and remembered the result. So one job's result became a verdict on a worker, which needed ways to expire and to reach the senders. A review (by a model) counted 18 accounts of bugs there, 12 of them caused by an earlier fix. Three were open.
The wait also sat on the path of sealed jobs, where `Pace` took it for a queue on the link, and it needed each job's state to be in its envelope.

## The options

| Option | Result |
| --- | --- |
| Rehearse with no memory: compute the batch until one step succeeds, abort the jobs that threw, admit all after 3 s, and then send one job at a time | Built, and lost. See below |
| No check at all, and stop once jobs have failed | Turned down by reasoning. A drain that fits in one window would have moved every job before the first failure is heard. A job that is not due fails up to ten minutes later |
| Send a state to be rehearsed before any Seal | Turned down by reasoning. It stops no job, but keeps all of the worker's code and adds a call between zones |
| Send one real job first, and have the worker compute its step at once | Chosen |

The [first option](patches/rehearsals-with-no-memory.patch) ran in the simulator against the existing scripts. Unlike the review's rule, it computed a batch's steps together, and not in turn.

| Script | Jobs | Rehearsals with no memory | Canaries |
| --- | --- | --- | --- |
| The worker throws | 21 | None stops | 8 stop |
| The worker hangs, on one job or on all | 21 | All admitted | At most 8 admitted |
| The worker dies of a step | 21 | All admitted | At most 8 admitted |
| A kind with versions, on a broken worker | 21 | All stop | 8 stop |
| Live jobs, on a worker that has failed theirs | 20 | All stop | None stops once it has failed 8. All stop before that |
| A paced drain to a broken worker | 101 | It outlives its patience, since each return takes a slot | It gives up |
| 45 s of draining to a broken worker | 1,001 | 1,180 Returns | No Return |

It closed two of the three open bugs. But the second, third, fourth and sixth rows each needed a rule of their own, and the ones for versions needed real jobs as tests anyway.

## The rule

1. A worker lists the kinds that it has yet to prove: no step has succeeded since it started, or since one last failed. The zone starts one job of such a kind early after each inventory.
2. A drain counts only on proved room. It sends a zone that lacks it one canary, and holds that kind for up to 2 s as it travels, and 2 s once it has arrived.
3. If no other zone can take the jobs, it sends up to seven more, from further down its line.
4. A worker that holds eight failed jobs of a kind, and has never succeeded with it, gets none.

The receiver keeps nothing but the worker's last inventory and its list of failed jobs. The sender keeps a count for each zone and kind, which outlasts the drain only while a canary is in doubt.
Nothing waits between an envelope and its verdict, and no rule needs the state.

## Before and after

| | Rehearsals | Canaries |
| --- | --- | --- |
| Rules | 13 | 6 |
| Timers | 7 | 1 |
| Lines of the product, with the typed causes, and without invariants | 728 removed | 615 added |

The thirteen were: rehearse before the Admit; return the batch if that is late; suspect the worker after a failure; rest between rehearsals; bar an unanswered job, ever longer; test with a real job if the worker cannot rehearse; pass that test after 3 s with no objection; call the worker broken if it fails; ignore a live job that sleeps; draw the next test's place; let such an Abort expire; charge it no slot; and start a failing kind's jobs with no wait.
The six are the four above, and two more: a job that has already failed goes once the canaries are used up, and the drain names the canaries in doubt.

The review expected about 350 lines to go. Only 113 did, since a drain of any size must still stop early, and name the jobs that it may have stopped. The counts are sums over commits, so both include lines that were rewritten.

## What it costs

- Up to eight jobs stop on a broken worker, or one if another zone is sound. Rehearsals stopped none. They pay again when the worker is mended, or after `drain undo`.
- The sender cannot tell a failed step from a slow one. So the command waits 20 s for a canary in doubt, and [then exits with 1](bugs/election-hides-stopped-canaries.md).
- A drain to a zone that has never run the kind begins one move and one step later. The jobs pay meanwhile.
- A worker that has paid and then breaks is never closed by rule 4. So it gets eight more canaries from each new drain. An eviction [keeps its count when it starts again](bugs/eviction-stops-its-jobs-eight-at-a-time.md).
- One failed live job no longer keeps the others away. It takes eight.

## Wrong guesses

- *Close any worker after eight failures in a row.* A drain of sleeping jobs brings its failed ones too. They fail at once, while the sound ones sleep, so they would close a sound worker.
- *Hold the line while any canary is out.* One zone's eight canaries then kept ten jobs from another zone for over 10 s (`StuckZonesTest`). Only the first holds jobs, and only those that could go there.
- *Time a canary from when it is sent.* On a slow link, a drain to the standbys then gave up on its standby after 2 s, and sent states elsewhere. It now waits for the canary to arrive, and for 2 s more.
- *Skip a fixed share of the line between canaries.* Each pass starts at the head, so all eight came from the first 200 jobs, which were bad.
- *Let failed jobs bypass the canary, since they have nothing to lose.* Eight of them would close a sound new worker. They now bypass it only afterwards.

## The causes of Aborts

A drain compared the receiver's English to tell a reclaim, a full zone and a broken worker apart. `PeerAnswer.abort_causes` now has an enum beside the verdicts.
It is not in the record, since released verifiers and replicas must make the same bytes. It need not be signed, since a receiver that lies can already refuse any job.

An Abort with no cause, as from 0.4.1, counts as a lack of room: the job waits for the drain's last look. A drain takes another look only if it has moved a job since, so the tries end.

Two comparisons of text remain, and each has a comment. A client still knows the refusal `ask_again` of a 0.4.1 leader by its words. A drain finds the names of a lost cancel by the text that its own zone logged, perhaps under 0.4.1.
