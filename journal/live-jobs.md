# Live jobs

The rules are J1 to J5 in [the manual](../docs/protocol.md#live-jobs). This note says why they have that form.

## The problem

A tester (a model) tried to build a netting job on 0.3.1. Nothing could be sent to a job, so they retired and created it again for each instruction, and paid 220 where 120 was owed. A job could not name 17:00, be read or be paused.

## One choice decided most of the rest: the sink keeps everything

The plan put the inbox at the sink, but had three more things travel with a job: its paused flag, an inbox key, and a guard against zones that know neither.
Each would have touched the zone's job table, Seals, envelopes, standby copies and takeovers. We built none of them.

| Thing | Planned | Built | Price |
| --- | --- | --- | --- |
| Paused | Every opening record inherits a flag, which zones keep | Only the Reassign states it, and only the sink keeps it | A zone calls a paused job running. The client asks the sink |
| Its record | A new field | The existing `labels` field, as `paused=true` | None seen. Records reject unknown fields, so a new one would have broken every old verifier |
| A paused job's worker | A new result | `EARLY`, with a wait of a day | None. Old workers, and those in other languages, can be paused |
| The inbox key | A new secret beside the salt | An HMAC of the salt | The salt has 128 bits, so that is the key's strength |
| Reading inputs | A new call | A write with no step in it | The write's reply has two uses. Batching, resending and fairness came free |

## What time a step sees

| Option | Outcome |
| --- | --- |
| The sink's present time, fetched before each step | Every timed step costs another round trip. A cut-off that is computed late takes in late instructions, so each job must sort them itself. Not built |
| The worker's guess, which the sink checks | As above, and wrong guesses cost a round trip. Not built |
| The time of whatever made the step due | **Chosen.** The sink can hand it out with the answer to the step before. Results do not depend on how late a worker is |

A strict order of events would hide later instructions from every timed step. That fails in two cases. A job with no delay never moves its time, and so would never get an instruction. And a last step could never see the instruction that keeps it from ending.
So only a step at a named instant is cut off, and a refused last step is offered everything.

## Fast clocks

[calendar.md](calendar.md#instants) has the rule for instants: the wait must be counted, and the date must reach the instant. Instructions add a way round it.
If most clocks run ten minutes fast, an instruction at 16:55 is stamped 17:05. It wakes the job, which sees that its cut-off has passed, and pays.
So an instruction's time stays below the awaited instant until the wait has been counted. For the same reason, a step that names the same instant again keeps the old count.

Seed 5027 then showed what remains. Two clocks ran 46 minutes fast for 0.3 s. A job stepped just then, named the next multiple of its period, and waited 46 minutes. Paying sooner would pay before an instant that the job had named, so the manual states this limit, and the seeds allow it.

## Waking a worker

| Option | Outcome |
| --- | --- |
| The sink's leader remembers which worker waits for which job | Each election makes every waiting job register again. Not built |
| Each worker polls for its zone's woken jobs | Every worker hears of every other's jobs. Not built |
| The zone passes the sink's answer on, with the step's input | **Chosen.** An instruction is paid one and a half round trips after it reaches the zone |

That order can be lost with a stream or a leader. The sink keeps a row for each woken job, and lists the old ones in its answers to the zone's probes. `aWakeThatIsLostIsRepeated` shows it.

## Remembered keys

Keys that were kept for ever would grow by some 50 GB a day at 10,000 instructions a second. An age would need a sweep. So each job keeps its newest million, and adding one deletes the oldest.
The keys of a job that has ended are never deleted.

## What the seeds check

A quarter of the seeds have live jobs, with repeated keys, pauses and queries among the usual faults. The books decrypt each payment's instructions and compute the step themselves.
Every acknowledgement and every step must agree on which key has which number. Times may not go back, a paused job may not pay, and a query's answer must be that of a state which is new enough.

## From an instruction to its payment

`instructions --seed 611 --seconds 15` sends 10,000 a second beside 30,000 moves a minute. Three of its five zones are 175 ms from the sink, so the links alone take 262 ms there. Each figure is one run on 20 cores, beside other work.

| | p50 | p99 |
| --- | --- | --- |
| A file every 200 ms | 436 ms | 925 ms |
| A file every 10 ms while a caller waits | 311 ms | 760 ms |

The price is up to 100 files a second in place of five.

**The floor of 100 ms over is missed at p99.** I attribute that to the ten hot jobs, which get a tenth of the instructions, but did not time them apart. A job has one step in flight, so a new instruction waits for that one.
The sink first answered such a step with "not yet", and the worker asked again once it was shipped. The sink now holds that answer for up to 50 ms, which should save a round trip. That was not timed by itself.
Even so, a hot job's instruction waits up to one round trip more. Only several steps in flight would cure that, and a step would then start from a state that the sink had not confirmed.

## A million instructions under faults

`instructions-in-chaos --seed 612` ran once, on 20 cores beside other work. All 1,018,343 instructions were acknowledged and paid, and none was doubled, lost or reordered. It had 56,093 moves, and no takeover. `DrillIT` covers that with 28 instructions.
The faults made it slow: an instruction was paid after 4.5 s at the median, and 48 s at p99. That was not profiled.
