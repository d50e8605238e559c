# A loan ends before its state is fetched

**Found by** the author of [lent states](../lent-states.md) (a model), by reading, and shown in the simulator.

**How it showed.** A sender with no standby erased a moved job's state after 40 s, and the job died with its receiver, in three cases:

- The link from the sender to the receiver's standby was cut for 60 s.
- The receiver answered all that time, but made no copy.
- The standby had just lent the same job itself. It fetched nothing, and then erased its own state.

A tester (a model) then found a fourth on real processes: only the newest 50,000 loans were ever offered, so 19,997 of 70,000 drained jobs were stranded.

**Cause.** The sender never asked whether the job had a copy, and offered the state only if the receiver was silent.

**Fix.** The sender asks, and offers each state that has no copy. A loan ends with the copy, or after 75 s. A standby takes an offer even if it has a lent state.

**Tests.** `LentStateTest.soItDoesIf…`. Each case failed without the fix.

**Cost.** One question for each 512 jobs that move. A state whose receiver is over 10 s behind with its copies also goes from the sender to each standby. An ordinary loan now lasts about 3 s.

**What stays.** [A state that reaches no standby in 75 s](../lent-states.md#what-it-does-not-cover). `soItDoesIfTheStandbyIsCutOffForLongerThanALoan` is marked as a known bug.
