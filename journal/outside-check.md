# Checking from outside

**Problem.** The simulator, the drill and the server were written together, and share the Java client and the
`lineage` module. A mistake in those, or a promise that the manual makes and no test reads, would pass them all.
`outside-check/` was written from the mission, the manual, `--help` and the `.proto` files, without the Java source.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Language | TypeScript on grpc-js | Java | It cannot borrow code by accident, and it tests the API's docs from another stack. |
| The job | 30 lines of Java that pay the hash of their state, on the real worker | The settlement job; a worker in Node | The manual does not give the settlement job's state, so it cannot be replayed from outside. A Node worker would leave the real one untested. |
| The judge | Direct checks against the certified chains | A search for a linearization | Each job's chain is already the order of its operations. What remains is to compare each answer, and its times, with it. |
| Cuts | Hold the bytes, and break the connection three times in ten | Dropping messages | Under TLS a proxy cannot drop one without the keys. Late bytes are the harder case: old envelopes arrive after their reclaims. |
| Trust in the checks | Every run doctors its own record once for each check | Fixtures in a unit test | It also shows that this run had something for each check to judge. It costs about 15 s. |

The reclaim timeout is set to 4 s, the length of the short cuts. That took aborted transfers from 3 to 9% of
seals to 14 to 18%.

## What it found

| | Finding | How it showed |
| --- | --- | --- |
| 1 | A refused create kept its id for ever. The zone closed between reserving the id and creating the job, and its error advised another zone, where the id was "taken". | First run, once in 874 creates. With creates aimed at each drain and policy change, up to 20 times a run. |
| 2 | A drain reported more jobs moved than its total, which left out those that were sealed at its start and then returned. | "50 of 49" under load, then on demand with three jobs. |
| 3 | After the fix for 1, a rival create still heard "taken by z02" for an id that z02 then gave back. | The same check, unchanged, 8 times in a run. |
| 4 | A zone was down for 137 s with every replica up. After a whole-site restart with one disk wiped, the leader threw on each append to the rebuilt replica, and was elected again 611 times. | `SETTLES_IN_30_S`: 347 transfers, the worst at 78 s. Twenty restarts aimed at it did not repeat it, so now any error in a log fails the run. |
| 5 | A move was refused under a rule that its destination had just lifted. The link from the destination was cut, and after about 1.6 s the sender judged by its old advert, where it now waits. | `ONLY_A_RULE_FORBIDS`: five refusals, in one cut of one run. |

None paid a step twice, forked a chain or lost a done move. The first three are answers that were untrue in small
ways, which the other tests did not ask about. The fourth needs a restart, an empty disk and a copy at one moment.

The manual was enough to write the client and the verifier, and both worked on their first run. One comment was
wrong: a retry must repeat the destination too, not only the id and the epoch.

## Against planted bugs

Each patch from `planted/` was built and run once with 40 s of faults, on the first version of the check.

| Patch | Result |
| --- | --- |
| `done-before-fence` | 12 stale writes not rejected, and 25 answers followed by a payment in the old epoch |
| `sink-ignores-seals` | 50 stale writes not rejected |
| `epoch-given-twice` | 6,612 payments by an epoch's second worker |
| `done-on-any-verdict` | 37 "done" answers with no Admit |
| `forgotten-request` | 506 refusals of requests that had sealed |
| `reclaim-on-timeout` | No report within the 330 s allowed. Nor did a second run give one, on a starved machine. |
| `drain-ends-early` | **Missed.** No drain had a job that it could not move, and a job counted as gone once sealed. Both have changed, but a second run, on a starved machine, did not end in time. |

## The last runs

At 92bf087 the default run passed all 28 checks: 65 faults, 3,835 seals, 10,119 records and 42,726 payments. A run
with `--peak 30 --jobs 3000` had a p99 of 434 ms, at a load of about 40 on 32 cores, and showed finding 5. An earlier
one, at a load of about 90, missed with 510 ms.

## Wrong guesses

- A worker that exited with 129 looked like a crash. It had been paused when the shell that started the check
  went away, and got SIGHUP as a member of an orphaned process group.
- The first version read the zones' records and the sink's heads one after another, while short-lived jobs could
  still finish. It now reads again if any tree grew meanwhile.
- One doctor moved a job's first payment to after "done", which breaks nothing if the job moved before it ever
  paid. The run said "not tested", as it should.

## Not covered

Losing unsynced writes, clock skew, full disks, PostgreSQL, TLS rotation, lying quorums and more than three zones.
Its checks compare times, and so need every process on one machine.
