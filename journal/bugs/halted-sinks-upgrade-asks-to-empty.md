# halted-sinks-upgrade-asks-to-empty

**Found by** the tester of the last fixes (a model). Rank 3. **It is open,** and has no test yet.

**How it shows.** A sink of 0.3.0 had halted, and its replicas were upgraded one at a time. After the first, `status` said that it had kept a halt which its leader lacked, and asked for an empty directory. That was false. After the second the sink had no leader, so its payments could not be read. In one of two runs it came back with the third.

**Cause,** by reading. [A replica that kept a halt](halt-mark-outlives-the-false-log.md) takes a leader that does not say that it is halted for one with the true data, and 0.3.0 never says so. A halt that is in the log and not yet in the rows is also missed at a start.

**Not tried.** A leader could say that it is not halted, so that silence means neither. Meanwhile the changelog says to cure a halt before upgrading.
