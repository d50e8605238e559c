# Unreported slew

NTP slews a finalized shard's clocks back. Steps are later for good, and `status` does not report it, though the manual says so.

The tester of the fixes to the sink (a model) saw it in two runs of two. The cause is unknown.

It is open. No fix has landed, and it has no test.
