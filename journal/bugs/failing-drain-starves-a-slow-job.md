# Slow job in a failing drain

A job with a step of 4 s is drained towards a broken worker. It paid nothing for 45 s.

The tester of the core (a model) saw it once. `Drain` seals the job again before it has paid.

It is open. No fix has landed, and it has no test.
