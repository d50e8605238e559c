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
| Trust in the checks | Every run doctors its own record once for each check | Fixtures in a unit test | It also shows that this run had something for each check to judge. It costs about 30 s. |
| Reaching rare cases | Scripted scenes on a calm cluster, then random faults | Random faults alone | See [the second pass](#the-second-pass). |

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

Each patch from `planted/` below was built and run once with 40 s of faults, on the first version of the check.

| Patch | Result |
| --- | --- |
| `done-before-fence` | 12 stale writes not rejected, and 25 answers followed by a payment in the old epoch |
| `sink-ignores-seals` | 50 stale writes not rejected |
| `epoch-given-twice` | 6,612 payments by an epoch's second worker |
| `done-on-any-verdict` | 37 "done" answers with no Admit |
| `forgotten-request` | 506 refusals of requests that had sealed |
| `reclaim-on-timeout` | No report within the 330 s allowed. Nor did a second run give one, on a starved machine. |
| `drain-ends-early` | **Missed.** No drain had a job that it could not move, and a job counted as gone once sealed. Both have changed, but a second run, on a starved machine, did not end in time. |

## The second pass

The manual's promises were listed again, before looking at the check, and then compared with it. The check went
from 28 checks to 47, with promise 5 on top. Four things were wrong with it.

| Weakness | How it showed | Now |
| --- | --- | --- |
| Luck decided whether a drain met a blocked job | With `drain-ends-early`, 40 s of faults found one forgotten job among five drains, where an earlier run found none | Scenes give drains a job in another move, a silent destination and a refusal on arrival. A drain is judged at its own `ended_ms`, and must also have a cause for each job that it names. Five jobs are reported |
| A broken system made it wait | With `reclaim-on-timeout` 108 jobs were disputed, so zones never went quiet, and one long wait followed another. No report came in 240 s | A dispute ends the waiting, and evidence that cannot be read is left empty. The report comes in 73 s: `ADMITTED_OR_RETURNED`, with the Admit and the Return of one Seal |
| Faults hid stalls | By reasoning: a leader is harmed every few seconds, and everything is killed at the end. Each new leader rebuilds its transfers and jobs, so "settles in 30 s" and "a paused worker's jobs go to another" could pass on a product that needed a restart for either | Both are scenes with no other fault |
| Refusing was always safe | By reasoning: no check objected to a refusal, so a zone that refused every move to one peer would pass | `GOOD_CALL_IS_SERVED` |

Promise 2 was judged only by what survived. `NO_ANSWER_WITHOUT_MAJORITY` now splits a site, and allows no read from
it and no "done" that needs it. The split is made in the proxies and not with SIGSTOP, because the proxies share a
thread with the client, so its start and end are exact.

## Runs of the second pass

All were on 12 cores, or the 2 named, of a 32-core machine that others were using at a load of 20 to 100.

| Commit | Run | Result |
| --- | --- | --- |
| Before the second pass | `--peak 30 --jobs 3000`, twice | p99 of 434 ms at a load of 40, which also showed finding 5; 510 ms at a load of 90 |
| 4220844 | `--peak 30 --jobs 3000` | **Promise 5 missed:** p99 611 ms, p50 400, worst 733. The rest held: 67 faults, 36,229 seals, 374,084 payments. It was not repeated, and cannot tell the product from its neighbours |
| Just before 4220844 | As in `./test`, on 2 cores | Passed in 324 s. The slowest transfer took 22 s of its 30 |
| The same | `planted/check --outside`, for `reclaim-on-timeout` and `drain-ends-early` | Both named |
| The product of 3ce688a | The default | Passed all 47 in 250 s: 77 faults, 3,891 seals, 11,504 records, 55,632 payments |
| c5ce855 | As in `./test`, on 2 cores | No verdict: it was stopped at 400 s, in the last scene, which is new since the pass on 2 cores |

## The third pass

It added shards, skewed clocks and three checks, and ran on 10 cores of a busy machine.

| What failed | Cause | Change |
| --- | --- | --- |
| `--skew`: old exports no longer verified after a rotation | Old keys were retired at the time on the operator's machine | They retire by the zone's clock (16e4370) |
| A move that gave up was answered `IN_ANOTHER_MOVE` | A drain took its job before the answer left | 16e4370 |
| On 2 starved cores, a transfer stalled for 44 s | [Redials outran cold handshakes](start-up.md#redials-outran-cold-handshakes) | A dial after a failure gets 10 s |
| A replica never rejoined | A random cut of 5 s covered both steps of replacing its site's TLS authority. It trusted no sibling, so it could not fetch the entry that named the new one | With no leader, a replica reads its own site from its federation file again (d27f02e). A scene now makes the window certain |
| `ONLY_A_RULE_FORBIDS`, twice | The check was wrong. A copy sent just after a zone reopened had joined an attempt from before | It judges from that attempt's start. A first repair also borrowed the attempt's end and ignored its job, which a review found too loose |

For the lock-out we also weighed making `rotate-tls` wait for every replica. That cannot tell a dead replica from a cut-off one, and a
stolen key must be revocable while a machine is down.

All of these passed at d27f02e:

| Options | Checks | Calls | Moves | Faults | Payments | Longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| None | 52 | 24,859 | 6,866 | 76 | 59,588 | 1.4 |
| `--shards 3` | 55 | 26,906 | 7,171 | 85 | 67,223 | 2.1 |
| `--skew` | 52 | 25,181 | 6,992 | 74 | 63,440 | 1.5 |
| `--shards 2 --jobs 3000 --rate 150` | 55 | 88,817 | 26,780 | 81 | 323,681 | 2.9 |
| `--peak 30 --jobs 3000`, on 32 quiet cores. Its p99 was 375 ms | 53 | 86,343 | 36,091 | 78 | 419,551 | 1.9 |

## Wrong guesses

- A worker that exited with 129 looked like a crash. It had been paused when the shell that started the check
  went away, and got SIGHUP as a member of an orphaned process group.
- The first version read the zones' records and the sink's heads one after another, while short-lived jobs could
  still finish. It now reads again if any tree grew meanwhile.
- One doctor moved a job's first payment to after "done", which breaks nothing if the job moved before it ever
  paid. The run said "not tested", as it should.
- Three runs of the second pass failed through the check's own mistakes. It took `FAILED` for a false status even
  of a job made to fail. It took the error that a replica logs for a disk that the check had corrupted for a
  mishap, and now requires exactly one such line for each. And it restarted a written-off zone with the new
  federation file, which its replicas rightly refuse; they now get the old one.
- Scenes that went on after the run was cut short changed jobs while the evidence was read, and honest answers
  looked false. The client now sends nothing more.

## Clocks

**Problem.** On separate machines, with 1% loss, eight power cuts and a partition, five checks failed only because one leader's clock was 301 ms ahead of the
client's. Many checks compare a site's time with the client's, or with another site's.

| Option | Verdict |
| --- | --- |
| A tolerance on every comparison | It would have to exceed 301 ms, which is most of a move. A payment after "done" would pass |
| Offsets worked out from the record | They matched that run. But a real fault, such as every "done" coming 100 ms early, would be taken for an offset |
| A probe job, dated by the leader | It needs no new field, but takes a commit, and misses a leader that lasts a second |
| **Ask each replica** | `/healthz` gives its role, term and clock. Chosen |

The client asks each replica ten times a second. A replica's offset is the middle of what its quickest answers allow, as in NTP. Terms say whose
clock dated a record: nobody else leads while a majority is still seen in the leader's term. So a time is known to 1 ms, except just as a leader changes, when it may be
either replica's. Only those records get the benefit of the doubt, and `CLOCKS_ARE_KNOWN` fails if they are over a tenth. With one clock nothing is measured, and nothing is allowed.

`--skew` now sets each replica's clock apart too, and no longer tells the checks by how much, so it tests the measurement.

| Tried | Result |
| --- | --- |
| Three machines, with clocks set 301 ms ahead and 200 behind, and 48 replicas killed, stopped or paused | Passed. It read offsets of 291 and -205 ms, which include the machines' own. 213 of 14,545 records were dated less closely than 10 ms |
| That record, with the offsets removed | Eight checks fail, 5,380 times |
| That record, with every "done" heard 10 ms sooner | `DONE_MOVE_IS_KEPT` fails 602 times, so it is still strict |
| `--skew` on 8 busy cores, with offsets from nearby readings only | A fifth of the records were loose, since no answer was quick. Readings from the whole run now count, less 100 ppm of drift, unless they contradict each other: 37 of 6,616 |

The same pass added checks that a refusal is final, that a drain's feed and `job list` miss nothing, that a restored sink halts, and that no payment is seen early by the
client's own clock. An upgrade now stops half way while the scenes and faults are played. With `done-before-fence` planted, and clocks skewed, eleven checks failed.

| It then found | How it showed |
| --- | --- |
| After UDP was blocked and the leader changed, an envelope did not arrive in 4 s, though its reclaim crossed at once | `BLOCKED_UDP_FALLS_BACK`, once, while lanes had separate streams. It has not recurred since they share one |
| A lossy link was reported as clean, from a connection that carried no calls | `LOSSY_LINK_CARRIES_ON`, in three runs. The first repair was of another cause, and the check went on failing |
| A caller that hung up early leaked its ClientHello's buffer | Netty's error line, in one run of nine. `CUSTODY_JAVA_OPTS=-Dio.netty.leakDetection.level=paranoid` showed it at once, and shows no leak since the fix |

`--peak 30 --jobs 3000` at 17b985eb **missed promise 5** with a p99 of 582 ms, on 8 cores that also ran the client, the proxies and all 16 processes. Every other check held.

## A sink leader whose clock is behind

`--patient --skew LIB --shards 2` at 172f00eb failed `ENDED_EPOCH_PAYS_NOTHING` for ten payments, and held the other 74 checks. All ten were dated under a leader whose clock was 200 ms behind.
The check takes a payment's time for the leader's, and so adds 200 ms. But the sink [holds that time above the calendar](calendar.md), which follows the majority's clocks.

| Evidence | Says |
| --- | --- |
| 209 times, the client read a payment before the time that the check gives it, by up to 191 ms | The check's dating is wrong |
| The check puts the ten 7 to 139 ms after "done". Their own times are 60 to 192 ms before it | That error is enough to explain each |
| For three, the client had seen the ledger reach their sequence before it heard "done" | Those were not late |
| No such read exists for the other seven | The record cannot decide them |
| `STALE_WRITE_REJECTED`, `EPOCH_HAS_ONE_PAYER` and `STEPS_RUN_1_2_3` held | No stale write was seen to pay, and no step was doubled |

The check is unchanged, and the run was not repeated. Allowing for either clock would pass this record, but also a payment that really came 200 ms late.
A replacement as strict would need a judge that uses no clock, such as reading the job's head at the sink on each "done". **Still open.**

## Not covered

Full disks, zones without room, PostgreSQL, lying quorums, more than three zones, imports and the console. Unsynced writes are lost only on separate machines.
