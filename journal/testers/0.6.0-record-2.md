# The second record of 0.6.0

The second tester of the record (a model) ran [the record](../../lab/promises/history/README.md) on unchanged processes of 49970280, for an hour. It had four cores of a busy machine. No speed was judged.

## What was run

Each line follows `lab/promises/history/run FOLDER`. The first also had `--jobs 200 --rate 12`. The others had `--rate 8 --live 20`, and 100 or 120 jobs.

| Record | Options | Calls | Seals | Payments |
| --- | --- | --- | --- | --- |
| Five lost sinks | `--script lose_sink lose_sink lose_sink lose_sink lose_sink` | 62,707 | 5,222 | 150,348 |
| An upgrade | `--earlier BUILT_0.5.0 --seconds 60 --gap 8 --script half_upgrade cut_zone upgrade+storms cut_sink`, with eight kinds of fault | 30,234 | 2,336 | 105,438 |
| Lost zones | `--script restore_zone:z01 lose_both:z02 destroy_zone:z02 log_away:12+cut_zone:z01@2` | 47,306 | 2,677 | 133,742 |
| A write-off, and erasure | `--hot 1 --erasure --seconds 45 --script storms write_off:z02` | 15,050 | 773 | 48,449 |
| A write-off with no standby | `--hot 1 --unprotected z02 --script write_off:z02` | 7,684 | 292 | 25,629 |

Imports, files of instructions, drains and ending jobs ran in each.
A sixth record had two shards, a lost sink and a write-off. **It was never checked,** since the harness waited for a list that a written-off zone rightly refuses. That is mended. Its audit passed.

## Finds

| Bug | Rank | What goes wrong | Cause |
| --- | --- | --- | --- |
| `each-reboot-delays-every-schedule` | 2 | Each recovery or reboot of a shard makes every schedule later for good, by up to 0.75 s. It adds up, and `uncounted_ms` stays 0 | A zone's count is a round trip behind, and `Outage.agreedMs` takes the lesser time |
| `audit-fails-during-a-takeover` | 2 | An audit that is running when a cut-off zone is taken over calls its jobs doubly held, and exits with 1 | `Inquiry` reads the absences only once |

The first explains the known issue "A recovery delayed schedules". The losses go unseen until they pass 1 s, and the date then jumps. Until then the date lags, so two live steps took instructions that were sent 1.0 to 1.1 s after their time.
Its script showed it in two runs of two, with 1.4 s after four reboots. The second showed in two records, and once in a script that pauses audits. Both controls passed.

Two known bugs showed too:

- One of 3,810 steps in doubt stayed unknown. An operator had [retired its job](../bugs/retired-jobs-steps-in-doubt-stay-unknown.md).
- A zone's own API calls a paused job `RUNNING`, in every record. The commands were right.

The checks that these four break have no excuse for them.

## What held

No step was paid twice, early or from a wrong state. No chain forked, no acknowledged instruction was lost, and every final audit passed.
With no fault at its sites, no move waited over 17 s. The bank got only the ledger's payments, each with one id.
The list of a write-off was exact for 42 stranded jobs. Every spare state was erased 141 s after the last move.
Six jobs were lost in a restore. Their import had not been confirmed, and the recovery named them.

## What the record cannot decide

- Promise 5, and anything at full size.
- Calls in most of the upgrade's restarts. The client heard no site for 86 s, probably since it was short of CPU. Payments went on. It now dials with more patience, and two processes restart at a time. **No upgrade has been run since that change.**
- Changing policies, closed zones, large drains, wrong clocks and archives. No record had them.

## A second reading of the first tester's changes

At 331b0fd0, a run with disasters ran none of the auditors' commands. So the skips in `checks/commands.py` lost nothing. But `wider.py` checks much less, so the exact checks now run in disasters too, for each job with one history and no Takeover, unless a zone was restored.

Two other excuses were too wide, and are narrowed:

- `job list` could show a job twice if one row was `DISPUTED`, even with no disaster.
- Any `takeover undo` could leave a zone out. Now only one after two lost zones may.

**`lab/planted/takeover-answered-before-shipped.patch` is less strict than it was.** It also answers the order early, so its test fails in the set-up, before any Takeover. It is caught only because its `Expect` was widened.
Without `hasOrderTakeover()` and `TOLD_IS_SHIPPED`, it is caught by the old assertion. That was tried, and is not committed here.

## Changes to the record

- `cut_sink` now expects two refusals: while a zone hears the shard, and while its log grows. After the claim, z01 and the client reach the old shard again, and it may not see the claim for 15 s.
- `upgrade` starts from 0.5.0, with standbys, live jobs and delivery throughout. Its excuses for 0.4.1 are gone. `half_upgrade` is new.
- A job that was confirmed as protected may never be lost. `job list --zone` must mark paused jobs.
- Two checks were wrong, and now ask less. A sender's repeat of "done" says nothing of a receiver that was since destroyed. A restored zone's own undo cannot name a job whose arrival it forgot.

## Leads

- By reading, `status` does not report the delay of "Slow answers after a reboot", though the known issues say so. `UncountedTime.onRecount` adds nothing when the zones set the date.
- An audit may also accuse a zone that has just come back from a takeover.
- An import that is run again at a restored zone says `refused`, with exit 1, of jobs that its first run did create.
- Not run: a lost sink before it is finalized, a write-off and then a lost sink, `cut_two`, `rewind_zone` and `silent_zone`.
