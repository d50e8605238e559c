# The sink's calendar

**Problem.** In 0.2.0 only a job's worker knew when its next step was due, and each start stepped at once. In the
simulator a job with a 24-day period paid 13 steps in 26 s, over 12 moves. Every step was paid once, and twelve
of them weeks early. Nor was a replay compared with the ledger, so a loan of 2,000 paid 2,500 after a change of jar.

The sink is the one party that sees every step of a job, so it keeps the due time and the state's hash. That
makes it need the time, from machines of which one may be wrong.

## One rule for wrong clocks

This is the rule of 0.4.0. Since then, [zones say how long an outage was](lost-count.md), [no wall clock sets the count forward](bugs/creeping-clocks-pay-early.md), and the kernel [tells of its suspensions](bugs/suspension-delays-every-job.md).

0.3.1 shifted every schedule when the clocks leapt. It had gained an exception for each of five bugs, and testers then found three more:
[a stale wait](bugs/mended-clocks-strand-running-jobs.md), [jobs of fast clocks](bugs/jobs-of-fast-clocks-stop.md) and [wild dates](bugs/wrong-clocks-date-payments.md).

Two things cannot be observed. A jump of the wall clocks looks the same whether they were set wrong, were set right, or made up for a suspension.
And after every machine has rebooted, nothing but the wall clocks says how long that took. Each candidate is a choice of what to do about those two.

| Candidate | After a jump |
| --- | --- |
| A. Stop | Nothing is paid until the clocks come back or an operator accepts them. [The patch](patches/clocks-jump-stops-payments.patch) |
| B. Count | Delays and dates both run on the monotonic clocks. The date changes only when an operator accepts. [The patch](patches/clocks-date-never-follows.patch) |
| **C. Count, and believe within an hour** | As B, but the date follows a jump of up to an hour by itself |

Both patches apply to the commit "Model the rule for wrong clocks". All three were run against the 27 cases of `WrongClocksTest`, which hold the earlier bugs of a wrong majority, against seeds 1 to 1,000, and in `lab/models/clocks.cc`.

| | A | B | C |
| --- | --- | --- | --- |
| Cases that fail | 19 | 2 | 0 |
| Why | It refuses steps that the cases expect on time | The date stays behind after a suspension. The other case needs a date that moves | |
| Seeds with an early step | 0 | 0 | 0 |
| Seeds that end in need of the operator | 110 | 78 | 18 |
| The model, with one suspension and no operator | Never pays again | Never has the true date | Holds |

The cases were written for rules that pay on, so A's count shows how often it stops, and not that it is unsafe. About 350 of the seeds move several clocks, by up to a year.

A is the simplest, but a suspension or a step by NTP stops the money until a person comes. B keeps paying, but dates every payment wrongly until then.
C rests on one guess, which touches only dates: a small jump is usually a correction, and a large one is usually a mistake. A wrong guess misdates payments by an hour at most.

**Why an hour.** It is more than a reboot takes. A hardware clock in the wrong time zone is at least an hour out, nearly everywhere, so with the outage added it is caught.
The same limit judges an outage. That case does stop payments, as A would, since a step that is paid early cannot be taken back. It bounds [K13](bugs/K13.md), which had no bound.

| Also turned down | Why |
| --- | --- |
| Accept a large jump once it has lasted an hour | Clocks that are a year ahead overnight would still date payments next year, and for another hour after they are mended |
| Let the operator say that a jump was time that passed | Jobs that were created since the jump would be early by all of it. Only a stopped shard begins no schedule, so only it has `--overdue pay` |
| Pay on after a long reboot, and leave the gap uncounted | For the same reason the gap could never be made up, so a day's outage would move every monthly payment for good |
| Take the lowest count whenever no majority agrees | With one replica down, one suspended machine would make every job late for good |
| Ask the zones' clocks | One zone that lies, or is suspended, would then move every other zone's payments |

### How it works

The shard's note gives each monotonic clock an origin, and has one offset. Reading, origin and offset add up to the date. Jobs store their due times without the offset.

Each replica's date comes from its own two clocks, which are read together. So the delay of the network plays no part in it, and replicas may be in different cities.
Replicas are compared only to give an origin to a new or suspended clock, and to notice a jump. Those comparisons allow for the whole round's length.

Every minute, the origins are taken from the wall clocks again. Otherwise monotonic clocks that run 100 parts in a million fast would pay 9 s earlier each day.

All of this uses the note's fields of format 4 with their old meanings. So a replica of 0.3.1 applies the same entries, and can lead again.
One thing differs in format 5: a due time moves back with the date without limit. `Offset` holds both forms, and a row drops its stored offset at its next payment.

### Instants

No job names an instant yet. The model checks the rule that one should follow. When a step names an instant, store the time that is left, as for a delay. Pay when that has been counted *and* the date has reached the instant.
Without the first, ten minutes of fast clocks pay a cut-off early. Without the second, so does naming it under fast clocks. A suspension can then make that one step late, and the lateness does not carry over.
While a large jump is in doubt, a job sees the shard's own date, and `status` fails.

### Before and after

| | 0.3.1 | Now |
| --- | --- | --- |
| Rules | 14 | 11, and one that only format 4 needs |
| Files that name `leaptMs` | 10 | 3, which only read or write the stored field |
| Lines that keep the time | 420, in `Calendar`, `Leaps` and `Clocks` | 632, in `Calendar`, `ClockRounds`, `Timekeeper`, `Agreement`, `Offset` and `Clocks` |

So there are fewer rules, and more lines. The review had guessed 250 fewer lines, for candidate A. The operator's command, its messages and the limit on an outage are new, and three more files each have their own imports and comments.

The rules of 0.3.1 were these: a leap forward, with a margin; a leap back, with another threshold; a leap back after a reboot; the wait for a silent replica; noting origins, and again after drift; each job's shift;
a schedule's start in a dispute; retries while set back; the wait of a last step's repeat; the time for zones; waits by the fastest clock; their cap; refusing only what could confirm; and noticing 0.3.0.

The rules now are these: the count; the wait for a silent replica; an outage; a jump; accepting; noting origins; dropping readings of unknown age; waits from the job's row; the time for zones; waits by the fastest clock; and cutting short a first wait that is too long.

### What the checks found

- **Seeds: a zone hears of a jump later than its job does.** See [the bug](bugs/arrival-oversleeps-a-newer-date.md).
- **Seeds: "never early" cannot be exact with several wrong clocks.** A rebooted machine with a wrong wall clock gets its origin across the network, and one seed paid 103 ms early. Seeds that move several clocks now allow one second. Seeds with one wrong clock allow nothing.
- **The model: a count that was left behind can come back.** Two machines are suspended while the third is down, a job is created, and the wall clocks later confirm the third's higher count. The leader now waits for every replica before it lets wall clocks pick a count. If one stays silent, the step is early, and the manual says so.
- **A wrong guess.** The first draft let the wall clocks confirm any one count, even against a majority of counts. That would have opened the same hole with no replica down.

Seeds judge by the true time. They excuse a step only by the sizes of the events that the manual lists as limits, and these excuses add up within a seed. `lab/planted` has a sink that counts a jump as time, and one that never moves a schedule back.
No test reboots a real machine, and no seed has an outage of over an hour. Unit tests and the model cover those.

## Which clock

The model in `lab/models` (`calendar.cc`) settled this before any code. Each rule was taken out in turn.

| Option | Result |
| --- | --- |
| The leader's clock | One fast clock pays everything early |
| A time that a majority has reached, for everything | With one replica down and one clock slow, a first delay counts from too early, and so ends early |
| For a first delay, the highest of any majority | Never early, but a clock a year fast puts the job to sleep for a year, even once it is mended |
| The highest of a majority that agrees within a second, read after the write arrived | Holds, in 828,010 states for three clocks and 6,236,814 for five |

## Getting the readings

These were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Readings in Raft's heartbeats, and the leader's monotonic clock in between | It trusts the pace of one clock, and a first step still needs a reading that is newer than its write |
| A calendar in the replicated rows that only rises | Two wrong clocks for a moment would leave it ahead for ever, and every advance is a log entry |
| A round before every request | Simple, but it adds a trip to the followers to the first payment after a move, which is seldom early |
| A round when a request needs one, and five a second otherwise | Chosen |

A request needs a round if a step in it is not due by the last readings, or is a first step. One round is out at a time, so
a busy leader shares it among all that arrived meanwhile. It touches no disk. The leader logs the calendar with the
request, and applying it compares two numbers. No reading outlives a term.

A reading is dropped after two seconds. Otherwise a fast clock that died would go on voting, and a second wrong clock,
months later, would make a majority with it.

A payment is still dated by the leader's clock, held within a second above the calendar. The calendar alone can be
200 ms old, which would have flattered every measured time to a first payment.

## What the leader answers without the log

Early writes, bad effects and repeats change nothing, so they are not logged. That matters most for repeats: every move
ends in one, and finding an old step takes up to 64 reads, which every replica would have made. A repeat waits for a
barrier, or a deposed leader would confirm a step for an epoch that has ended. Effects are checked only there, so a later
release may tighten them without changing what an old log paid.

Whatever is logged is judged again, since entries in flight can change the job after the leader has looked.

## Replays

The plan was a digest of the effects and the state's hash, which a repeat would get back for the worker to compare.
The ledger has the effects already, so the sink stores the hash beside them and makes the comparison itself. A replay is
then an ordinary repeated write, a step of 0.2.0 is simply one with no hash, and the answer can say which part differs.

The receipt that a worker shows its zone was first drafted as a MAC, with a key in the sink's log. A key buys nothing: a
worker that would forge a receipt can write the step instead. It is a plain hash, against mistakes.

## Old workers and old steps

A worker of 0.2.0 fails a job on a result that it does not know, and has none that means "wait".

| Answer to its early write | What the worker does |
| --- | --- |
| `PAID` | Pays early |
| `STALE` | Has the job reassigned and writes again, so the chain grows without end |
| A refusal of the request | Sends it again, holding up the other jobs in it. Used if at most 3 s are left |
| `OUT_OF_ORDER` | Fails that job alone, until it is next started. Used otherwise |

Zones hold back such a worker's Start until the job is due, so both are rare.

0.2.0 recorded no delays. A worker that replays the last step finds its delay, and says so with the next write. If the stored
state is already past that step, the sink can only guess. The last gap between payments is too short whenever a move paid
early, and the next step's delay is zero for a final step, so it takes the longest of the recent gaps and of that delay. At first the delay was
a cap, so that an outage would not pass for the job's pace. That paid early whenever a long delay was followed by a short one, and late is the lesser harm. The leader
logs its guess, so the rule can change. The delay after that counts from a fresh reading, so the hours of an upgrade
cause no burst of steps.

A state is past the last step only if a checkpoint, taken every 100 steps, or a Seal was the last thing that 0.2.0 did. The state before it is gone, so that step cannot be run again. At first the sink looked at eight gaps, so that fewer jobs
would be late by an old outage. But such a job has at least 100 payments behind it, early is the worse harm, and it happens once. So it now looks at 100, which covers a quarterly or yearly pause in a daily or monthly job.

### Workers that never say a delay

Holding a Start until "the due time" did nothing for a job that only old workers had run, since nobody had set one. Each move still paid it at once. And it was the zone's stored time, which is stale if the last worker died.
The zone now asks the sink before each such Start, and the sink answers from the ledger.

| The pace is | Verdict |
| --- | --- |
| The longest recent gap, as above | A held Start makes a gap as long as the guess, so one outage would slow a job that moves often for ever |
| The median gap | Early for every job whose delays vary |
| **The longest gap within one epoch, among eight payments; with none, the shortest across epochs** | Only the first kind is the worker's own wait. The second kind keeps a guess alive without raising it |
| The same, enforced by the sink | An old worker fails a job on any answer that means "wait", and a guess must not fail a job |

Eight, since a worker with 50,000 jobs asks for all of them at once. What remains cannot be known: a job with one payment has no gap, and a delay longer than any before leaves no trace.

## Cost of due times

`SinkBenchmark`, with 100,000 jobs and 33,000 payments a second, once each, on a 32-core machine at a load of about 100.
So these are CPU times, and its latencies meant nothing. The difference includes the marks' running hash.

| CPU of a replica for a payment | 0.2.0 | With hashes, due times and marks |
| --- | --- | --- |
| First 20 s: the JIT is cold, and one write in seven is a first step | 31.9 µs | 33.9 µs |
| Next 20 s | 22.3 µs | 24.3 µs |

The leader reads each job's row twice now. Only it computes receipts. The benchmark's delays are zero, so after the
first steps it does not measure rounds on demand.

## Checks of due times

The simulator judges by the true time and by the job's own delays, never by the sink's. Honest workers seldom write early
and never replay wrongly, so seeds also jump their clocks and change their code. The changed code keeps the effects and alters only the
state. `lab/planted` has a sink that ignores delays, one that trusts its fastest clock, and one that ignores hashes.

One seed in 3,000 then found a wrong guess: that a calendar which is behind harms nothing until it is mended. With one replica down and
one clock slow, the sink told a zone a time that was hours old. The zone's own clock was behind too, so its arrivals slept on
after both were right. The sink now tells zones no time while its clocks disagree, and they count on from the last.
