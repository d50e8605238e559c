# Second worker death

A worker dies, and then its replacement, while that replays slow steps. Sound jobs restart one every 1.5 s, so 60 needed 94 s.

The tester of the core (a model) saw it in two runs of two. `Trials` treats each job as a suspect.

It is open. No fix has landed, and it has no test.
