# one-rebooting-machine-stops-the-sink

**Found by** a reviewer (a model). The tester of the sink's leads (a model) showed it on real processes.

**How it showed.** While the wall clocks were in doubt, one follower rebooted 33 times. The shard then said that every machine had rebooted, and paid nothing.

**Cause.** The note keeps 32 processes, and forgot the oldest, which were the two that still ran. Their clocks' origins went with them.

**Fix.** It forgets the oldest process that no replica last answered as.

**Test.** `WrongClocksTest.oneMachineThatKeepsRebootingCostsTheOthersNoCount`.

**Cost.** None.

**The tester of the fix.** No tester has tried it yet.
