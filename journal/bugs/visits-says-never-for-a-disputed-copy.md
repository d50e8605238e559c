# Disputed visit

A restored zone forgets that it passed a job on, and moves it elsewhere. `lineage visits` says "never" for the zone that holds the disputed copy.

The tester of the fixes to answers (a model) saw it in two runs of two. `Trail` checks only whether the last holder was restored.

It is open. No fix has landed, and it has no test.
