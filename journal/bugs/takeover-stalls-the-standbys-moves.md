# A large takeover stalls the standbys' own moves

**How it shows.** On 19 machines, 9e40831e took over a million jobs in 68.9 s. Meanwhile the standbys' other moves took 14 s at p99, and 28 s at most. No payment was doubled or lost. [The run's table](../time-tables/takeover-9e40831e.md) has every figure.

**Likely cause.** Each standby leader's state thread was running, paused or waiting for a core or the disk for about nine tenths of the time. Requested moves share that thread with the takeover. We have not traced a slow move.

**Not fixed.** A takeover should probably yield to requested moves, as a drain does.
