# Half a character in Node

A step throws a value whose name has half a surrogate pair. That worker gets no new jobs.

The tester of the fixes to workers (a model) saw it in two runs of two. `publicProblem` is not made well formed.

It is open. No fix has landed, and it has no test.
