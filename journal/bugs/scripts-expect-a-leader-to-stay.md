# Two scripts expect a leader to stay

**Found by** runs of the testers' scripts, each of which stopped once in its set-up. Neither run kept its processes' logs. The fixer of the ledger (a model) ran them again with logs.

**one-replica-gives-up-the-database** stopped with "replica 1 does not lead" in one run of four. Replica 1 was killed, restarted, and won an election 1.7 s after its start. Neither the zone nor its worker reached it, so 3.6 s later it handed over to a replica that heard the zone. A run that passed had the same handover.

By reading, the callers still held QUIC connections to the killed process. UDP has no reset, and `QuicPeer` probes a silent connection for seconds before it allows another. That is [a known price](../connections.md) of sparing slow peers a handshake. The worker had no stream to the sink for 3.8 s. Nothing was changed, so the script can stop this way again.

**The control of storage-outage-stops-a-half-upgraded-sink** stopped since the replica of 0.3.1 did not lead. That has not repeated in two runs, and its cause is unknown. The script allows twelve elections, and does not ensure that this replica wins one. Such a leader also hands over by design, since it lacks the setting `offsite`. One run showed that, but only well after the script's check.
