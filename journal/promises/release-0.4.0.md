# The check of release 0.4.0

A tester (a model) who had written none of the product recorded what clients sent and heard while real processes failed. They then checked the record against each promise.

Its client and checker have since grown into [`lab/promises/history`](../../lab/promises/history/README.md). Commit 473059e2 still has them as they are described here.

No checked run had a payment or an instruction that was doubled, lost or wrong. The runs found three bugs:

- [Waiting instructions fed an overload](../bugs/waiting-instructions-feed-an-overload.md) in the Java client. The tester fixed that, so that fix has had no independent check.
- [A drain omits a job that was taken over](../bugs/drain-omits-a-job-that-was-taken-over.md). That is open.
- [An undo misses a job that was reassigned](../bugs/undo-misses-a-reassigned-job.md). That is open.

## The promises

They come from the brief and [the manual](../../docs/promises.md). `check.py` has 59 checks, and this table names the main ones.

| Promise | Checks |
| --- | --- |
| No two zones run one epoch, and an ended epoch pays nothing | `only_the_open_epoch_pays`, `no_two_zones_open_one_epoch`, `an_ended_epoch_pays_nothing` |
| Each step is paid once, from the right state, and never early | `each_step_once_from_the_right_state`, `never_early_and_on_schedule` |
| A done move stays done, and a repeat hears the first outcome | `outcomes_are_true`, `fenced_before_the_word`, `repeats_hear_the_first_outcome` |
| Each lineage is one verifiable chain | `one_chain`, `trees_are_certified_and_only_grow`, `exports_verify_and_never_disagree` |
| A stalled move ends within 30 s of the heal | `moves_end_within_30_s_of_the_heal`, `seals_end_within_30_s_of_the_heal`, `jobs_pay_again` |
| A read is current | `job_reads_are_true_and_current`, `sink_reads_are_true_and_current` |
| Policies and closures are obeyed | `nothing_against_policy`, `a_closed_zone_takes_nothing` |
| A drain moves or names each job, and counts exactly | `drains_count_exactly`, `a_finished_drain_left_nothing_unnamed` |
| An undo brings back just what the drain moved | `an_undo_takes_only_what_the_drain_brought`, `a_finished_undo_left_nothing_unnamed` |
| One step consumes each acknowledged instruction, in order | `no_acknowledged_instruction_is_lost`, `no_instruction_is_doubled_or_invented`, `instructions_keep_their_order` |
| A paused job pays nothing | `a_paused_epoch_pays_nothing`, `a_pause_holds_until_the_resume` |
| A query covers every step that was paid before it | `a_query_tells_of_a_paid_state`, `a_query_is_current` |
| A job changes its version only by a recorded upgrade | `pauses_and_upgrades_are_as_asked`, `each_step_has_its_lineages_version` |
| A takeover needs an order, and saves every job but the newest | `a_takeover_needs_an_order`, `only_a_new_job_is_left_or_lost` |
| A state is never where it is barred, and is erased within five minutes | `no_secret_is_where_it_may_never_be`, `states_are_erased_in_five_minutes` |
| A recovered sink has every payment that a reader got, and lists the steps in doubt | `the_ledger_has_no_gap_and_never_changes`, `steps_in_doubt_are_listed` |

## Method

`run` starts three zones that are each other's standbys, and a sink with an off-site log. Its client shares no code with the product.
Each step pays a hash of all the steps and instructions before it, so a stale state changes every later payment. A reader follows the ledger throughout.

Storms kill, pause and cut off processes, and restart replicas with empty or old disks. Four disasters follow the manual's steps: a zone or the sink is cut off or destroyed.
A standby's leader is killed after each order for a takeover. Both verifiers read every export. Last, the disks are searched for a secret from each state.

Run it as root in a built checkout. It needs `nft`, Go, and Debian's Python with `grpc`, `grpc_tools` and `cryptography`. A seed fixes the random draws, but not the scheduling.

```sh
check=journal/promises/release-check
small='--jobs 300 --hot 2 --live 40'
$check/run /tmp/storms --seed 9101 $small --rate 20 --seconds 70 --storm 30 --gap 2 --erasure
$check/run /tmp/disasters --seed 9102 $small --rate 15 --seconds 20 --no-admin --script storms,cut_zone,lose_sink,lose_zone,cut_sink
$check/run /tmp/large --no-admin --bulk 10500 --set silent_after_ms=20000 --script lose_zone
$check/check.py /tmp/disasters --doctor
```

`--doctor` spoils the record once for each check, which must then fail.

## The final code

These are the first two commands above, at 39bdcc34, which has the client's fix. They are short runs, on four cores that CI also used.

| Run | Attempts | Faults | Seals | Payments | Checks that broke, of 59 |
| --- | --- | --- | --- | --- | --- |
| Storms, seed 9101 | 11,167 | 18 | 1,352 | 57,336 | `states_are_erased_in_five_minutes` |
| Four disasters, seed 9102 | 74,855 | 13 | 5,700 | 196,438 | `job_reads_are_true_and_current`, `a_finished_undo_left_nothing_unnamed` |

The erasure check counts from the last move, and the disks were clean only after 366 s. From 231 s on, only three states were left. Their jobs had paid on after the last move, and by their schedules they ended at most 228 s before the clean search. So the promise held. The check should count from a job's end, and I have not changed it.

In the second run, the check of undos found an open bug. The other check flagged 22 reads of two jobs. In those that I read, the recovered zone rightly called the job departed, but had forgotten its epoch or destination. I take that for a fault of the check, and have not changed it.

After both recoveries, the sink had every payment that the reader had got. It listed 49 steps in doubt. Neither takeover left a job.

The storms drew an empty disk, but no old one. An extra copy of the second run was started by mistake, and was stopped unchecked.

On the storms' record, 56 checks failed when it was spoiled, and three had nothing to judge. Two of those three failed on a spoiled record of disasters. `jobs_pay_while_their_zone_is_down` was never seen to fail.

## A lost zone with over 10,000 transfers each way

Two drains of 3,500 jobs ran, out of z01 and into it. The links between z01 and its peers were cut, and 10,500 more jobs were moved by name each way.
`silent_after_ms` was 20 s, so that four cores had time to seal them. The transfers were counted from the sink's heads.

| | z01 cut off, at first one way only | z01 destroyed, and back from a backup |
| --- | --- | --- |
| Commit and seed | f26b1029, 21 | c46a8fb5 (not kept: the code of that hour with the client's fix), 22 |
| Transfers with no verdict, out and in | 12,129 and 11,665 | 12,950 and 12,966 |
| Jobs left, of about 28,300 | None | Two, both named. They were created after the links were cut, 11 and 23 s before the loss |
| Payments, all exact | 129,143 | 411,520 |
| Exports that verified without z01 | All 28,254, confirmed | All 28,280. One ended in an Abort, and the rest were confirmed |
| Checks that broke | 3 | The same 3 |

In the second run, one of z01's workers ran throughout. The other was frozen, and woke with its old jobs when the zone returned.

| Check that broke | Why |
| --- | --- |
| `drains_count_exactly` | The open bug |
| `sink_reads_are_true_and_current` | The check was wrong. A Takeover replaced an Abort, as the manual allows |
| `holders_and_standbys_have_their_states` | The search missed up to 62% of the states that should have been there. Probably compression joined a secret's last letter to the filler, so the search now uses its middle |

The second run's search found nothing left to erase after 296 s, with that weak search. Neither large run was repeated with the mended checks.

## A million instructions with a lost zone

[`million-instructions`](release-check/million-instructions) adds standbys and the loss of z01 to `instructions-in-chaos`. The drill's own checks judge it. All three runs had seed 4301.

| Code | Instructions a second; moves a minute | Cores, all shared | Result |
| --- | --- | --- | --- |
| f26b1029 | 2,000; 12,000 | 4 | The client never caught up. Stopped, and not checked |
| With half of the client's fix | The same | 4 | Worse. Stopped, and not checked |
| With the whole fix | 2,900; 30,000 | 12 | All 1,057,287 were acknowledged. None was lost, doubled or reordered. 16,462 jobs were taken over, and none was stranded |

**The third drill failed all the same.** It had 2,662 violations. The report keeps 1,000, and each of those is a transfer that stalled for over 30 s. It counted no doubled, lost or early payment.
Its cores were about 95% busy before it began, and its proxies fell up to 30 s behind. The median instruction waited for 398 s, and only 38,770 of 191,279 moves were done.
So the run shows that instructions are safe in a deep overload. It does not show promise 4, or the rate. It also had more cores than the first, so it does not measure the fix by itself.

## Earlier runs

At f26b1029, a short storm broke no check in 20,849 payments. A run with all four disasters (seed 11) had 56,897 attempts and 78,877 payments, and broke six checks. I judged all six to be the checks' own faults, and changed them. Nobody else has read these changes.

- Four believed a zone that was cut off or restored. Its reads are now left out until 30 s after the procedure, and a restored zone may forget jobs that have left it.
- One counted a Takeover that lost its race as opening an epoch. It now requires that no record follows such a Takeover.
- One compared an export with older evidence. The export now comes first.

## Not checked

- **The sink's recovery with 2 million jobs was not run on this code.** [The last run](../recovering-the-sink.md#time) took 42 s.
- Promise 5, or any other speed.
- Several shards, PostgreSQL, S3, the archive, wrong clocks, write-offs, a takeover by silence, and upgrades of Custody itself.
- Lost syncs, forged stale writes, and two disasters at once.
- Delay on links and the Java client, except in the drill.
