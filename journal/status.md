# Status of 0.5.0

0.4.1 and the unreleased work of d0b71365 are one tree, and format 7 is open. [join/](join) has each choice. All testers and second readers are models.

## Open: money or answers

The README's known issues have every open bug. These come first.

| Bug | Shown by | Harm |
| --- | --- | --- |
| [upgrade-reaches-back-over-steps-in-doubt](bugs/upgrade-reaches-back-over-steps-in-doubt.md) | Two seeds | After an excused zone's late report, steps in doubt replay under a newer version |
| [repeat-gives-an-early-due-time](bugs/repeat-gives-an-early-due-time.md) | Reading | An early schedule, after two settings of the date and two losses |
| [import-pays-a-lettered-trailer](bugs/import-pays-a-lettered-trailer.md) | Generated files | With no `--count`, a plausible row that is no job still pays |
| "Unfinalized receiver" and "Void move, old zone" in the README | Real processes | A stranded job, and a wrong row of `departures`, while some zone lacks format 7 |
| "Claimed recovery" | A script | A zone's claim to be recovering rests on a TLS key, and not on its signing keys |

## Next

1. Those above, and a `@KnownBug` test for each README row that says "None yet".
2. **A restored zone signs nothing.** That is built, in this history but not in this tree: `git cherry-pick 67d378c2..27e845a4`. It is 349 lines shorter. But "Lost records" stays open and gets wider, so decide first: its `journal/silent-zones.md` has the case for it. It needs a tester and a second reader.
3. Seeds 14846, 15016 and 27056 failed at c0513cbf. They are the rows "Stale probe" and "Stuck after restores". Then run 20,000 on one commit.
4. A call must die with its caller's timeout ("Late retirement").
5. Nobody has looked for why 0.1% of payments are over 30 s late at full size. A job that keeps moving, one suspect, is fixed.
6. The rest of the simpler rules, and then the drain's speed.

## Where we differ from the plan

- The sink takes retired keys from a zone only while its recovery is *searching*, and not whenever it is restored. A thief can make a zone believe that, and `RotationTest` failed.
- 0.4.1's scripts ran at format 6 in parts, with two of the simulator's checks left out, since those need format 7. No process test ran at format 6 but `RollingUpgradeIT`.
- Seeds still keep a zone's restore apart from a recovery of the sink. Of 400 that did not, 17 failed, and 15 of those are unread.
- Seeds in which a clock jumps and the sink is recovered hardly check lateness. An excused zone ends the checks that every job settles. No seed finds "Lost records" any more. [The second reading](changed-tests/0.5.0-second-reading.md) has these.
- Four scripts of earlier bugs need `ledger init-archive DIR`: hung-archive-is-never-read-again, replay-from-archive-stalls-upgraded-jobs, future-payment-blocks-archive and archive-ignores-its-limit-after-a-failed-run.

## Runs

All but the last row are of 67d378c2. Later commits change only Markdown and the order of the tests.

| Run | Result |
| --- | --- |
| `.ci/run`, on 32 quiet cores | All 4,434 tests passed in 859 s, and each planted bug was caught |
| The 25 scripts of known bugs | 23 pass. late-retire-ends-a-job-after-nothing-was-sent fails. visits-says-never-for-a-move-that-a-takeover-voided stopped in its set-up, and passed when repeated. A copy of that set-up stopped in 1 run of 11. Its cut goes by ports, so a Seal can probably pass on a connection that the far end dialled, but that is not shown |
| Seeds 100001 to 104000 | One failed: 102298, which looks like the first bug above |
| Not run | Those scripts' controls, which passed where their fixes were made. The scripts of earlier releases. `drain-storm`, `bad-day` and the tests on two cores |
| A drain of 200,000 jobs, beside d0b71365 | [No difference that three runs can show](join/moves.md). That was before the last fix to the transport |

## Tests that failed on starved cores

These ran beside other work, at a load of 400 to 650. None has a fix in the product.

| Test | What happened |
| --- | --- |
| `ImportIT`, twice | The import fell from 2,000 jobs a second to under 200, and calls timed out. That looks like the collapse of K20 |
| `RollingUpgradeIT`, twice | Jobs fell behind, and a step was late by 2,516 ms of its clock, where 2,000 are allowed. [It can do that on two shared cores](join/clients.md) |
| The outside check | It passed its 15 minutes. It now gets four cores on a big machine |
| `ManualIT`, `DistributionIT` | A JVM took too long to start |

## No tester has tried

The fixes for clocks, imports and `visits`, beyond their scripts. The fixes for the two testers' finds, of which eight were run against the tester's script. Trimming's markers in a bucket. Amazon's S3. Takeovers under load with a checker of payments, with several shards, or without an order.
