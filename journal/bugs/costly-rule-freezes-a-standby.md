# A costly rule freezes a standby

**Found by** a tester of the fixes for lost zones (a model), on real processes. Rank 2.

**How it showed.** A standby's `stay` rule took 14 ms for each job. While it took over 1,000 jobs, it answered nothing for 14 s. A sender with that rule froze for 5 s while it reviewed the states that it had kept.

**Cause.** Takeovers, the eraser and the ends of loans judged a whole batch in one turn, outside `RuleTime`.

**Fix.** The eraser and the loans stop when that time is up, and go on in the next turn. A takeover must decide a batch in one turn, so it first asks the rules about each job, within that time. The rules remember their answers.

**Test.** None in the project, since a rule takes no time in the simulator. The tester's script shows it.
