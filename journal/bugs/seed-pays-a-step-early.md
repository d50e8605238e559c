# Early step in a seed

One simulated run of about 300,000, with a restore: `./custody simulate --replay 8453917`. A step was paid 1,419 ms early, which breaks promise 1.

The simulator found it at 8030cc60. The cause is unknown.

It is open. No fix has landed, and it has no test.
