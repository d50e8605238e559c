# A follower keeps the effect of an entry that was replaced

**Found by** the fixer of the sink (a model), while following a report that a halted replica of 0.3.0 had once applied past its own log's end. That run left no record, so this may not be what it showed. A replica that has applied a halt now takes nothing from a leader that has not.

**How it showed.** In simulation, a follower applied an entry and was cut off. The others lost that entry and were vouched for. When it returned, their leader replaced the entry in its log, and it followed on with rows that no other replica had. It takes a wrong vouch, which the promises exclude, but such a replica is meant to stop.

**Cause.** It compared only the entry before those of a request with what it had committed, and left the rest to the library, which replaces nothing below its own commit index. But a follower knows of a commit as soon as it has stored the entry, before the library does.

**Fix.** It compares each entry of the request too.

**Test.** `RaftTest.andRatherThanLetOneReplaceAnEntryThatItHasApplied`, which failed before. A first attempt, with entries that the library knew to be committed, passed without the fix.

**Cost.** One comparison of indexes for each entry. Two histories that have the same term at the same index still cannot be told apart.
