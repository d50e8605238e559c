# Bounded rules

**Problem.** `kind.matches("((a{1000}){1000}){1000}")` killed every replica of a zone, at every restart, and the leaders
of zones that sent to it. We had set CEL's `maxRegexProgramSize`, but cel-java compiles first and measures afterwards, and
RE2J limits each repeat and not their product. Patterns were also compiled only on evaluation, so a broken one was
accepted. An error counted as false, so that as a `stay` rule it evicted every job.

## Bounding a pattern

| Option | Why not |
| --- | --- |
| Drop `matches` | Rules over account numbers need it, and old logs hold it |
| A timeout on another thread | RE2J cannot be interrupted, and the heap is gone first |
| Multiply all the repeats in the text | A UUID's pattern comes to 6,144 times its length |
| Compile with small repeats, and raise them one at a time | Needs no parser, but is quadratic |
| RE2J's own parser | It is private |
| **Scan the text for an upper bound** | Chosen. At most 50,000 estimated instructions are compiled, and the real size must then be at most 1,000, as before |

The scanner must agree with RE2J on where each class and group ends, or a pattern could hide in the difference. In
`[!-[:alpha:]…]` the class ends at the first `]`, and in `a{9}(?i){9}` the repeats nest. A test compares the estimate with
RE2J's size on random patterns made of such pieces: three million found no underestimate.

Size is not the only cost. Trying every code point showed that RE2J 1.8 never finishes folding the case of U+1C80 to
U+1C88. Under `(?i)` those, and ranges that cover them, are refused. A label that holds one does no harm. Wide ranges
under `(?i)` and Unicode classes are charged for their tables.

## Bounding a rule

A rule has no loops, and labels have limits, so its syntax tree bounds each value's size and each call's work. That is
checked when a rule is set, and again by whoever evaluates a peer's. A meter at run time would have allowed computed
patterns, but would fail on some jobs long after the operator had gone.

CPU time of one thread on a busy machine, for the worst job, with the costliest rule of each shape that we could fit in
a first limit of a million steps:

| Rule | Compile, ms | One job, µs |
| --- | --- | --- |
| One comparison; one pattern for an account number | 1; 4 | 1.7; 1.2 |
| 27 such patterns | 3 | 14 |
| `(.?){240}x` and the like, repeated | 2 | 22,000 to 27,000 |
| 315 calls that each throw | 11 | 5,000 |
| 512 strings joined; `contains` on long ones | 12; 2 | 520; 140 |
| 1,300 empty maps; nested indexes | 96; 116 | 170; 2,800 |
| 700 Unicode classes | 94 | 5 |

A step of a pattern cost 25 ns, more than we had guessed, so the limit was halved: about 13 ms a job, by proportion.
Compiling allocated at most 80 MB, and evaluating 3 MB.

Even 13 ms is eleven minutes for 50,000 jobs with labels of their own, and any site's auditor may ask for a dry run. So
dry runs and a drain's count take 5 ms of each tick. With 50,000 such jobs and the 27 patterns, on a machine at load 90, a dry
run took 4.6 s and the slowest move beside it 0.3 s, against 0.2 s without it. Three things still take one turn: the Seals of one message, at most
2,048, under the zone's own rules; a drain that gives up, over the jobs that it has not reached; and compiling.

## A rule that fails

A rule now says true, false or neither. Neither still refuses entry and exit, where refusing is safe. For `stay` and
`unless` the safe answer is the opposite, so the job stays and is named. It is counted in `left` too, so that a program
which checks only that does not report success.

## Old logs

The translator of format 1 entries must give 0.2.0's verdicts, so it skips the check of the tree, and bounds each pattern as
it is reached. A pattern that is estimated at over 50,000 is then [sized by RE2J's own parser](bugs/K14.md), so the verdict is exact.
