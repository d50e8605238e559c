# Half a character in Node

A step throws a value whose name has half a surrogate pair. That worker gets no new jobs.

The tester of the fixes to workers (a model) saw it in two runs of two. `publicProblem` is not made well formed.

Both texts now pass through one function, which also cuts them to 1,024 characters: a long name could have overfilled a list of jobs. The test is at the end of `worker.test.js`.
