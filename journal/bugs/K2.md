# K2

**Found by** a reader of the project's own records (a model), in [bounded-rules.md](../bounded-rules.md).

**How it showed.** The rules judged all of a message's Seals, up to 2,048, in one turn of the loop. At the costliest rule's 13 ms a job, that is an election.

**Cause.** The command for an envelope was made in one call.

**Fix.** The rules get 5 ms of each turn, messages take turns, and the command is made once all their answers are in. They start again if the policy changes.
A drain that gives up already took turns, but read the clock only every 16 jobs. It now does so whenever the labels change. Compiling a rule still takes one turn, of at most about 120 ms as measured there.

**Test.** `FinalAnswersTest.theRulesJudgeABigMessageOverManyTurns`, which failed before the fix.

**Cost.** A zone that has rules parses each Seal once more.
