# Testing the store of states and the reserve

A tester (a model) tried both changes on real processes: a sink and two zones, with default settings. States had 600 bytes to 4 MiB.
Each step paid a checksum of its job's whole state, and then changed the state. A script computed every payment again from the first states.
After each fault, every job had to pay again. In runs 1, 2 and 4, three clients also moved jobs throughout, and checked that no job ran again in an epoch whose move was done.

| Run | Faults, with every kill by SIGKILL | Result |
| --- | --- | --- |
| 1 | A 0.3.1 cluster was upgraded one replica at a time, and finalized during a drain. During further drains, the sender, the receiver and then both were killed. A leader was wiped, and killed as it copied. Data was replaced by its `cp -r`, `cp -a` and `cp -r --sparse=never`. Four times a leader died, and its followers within 0.5 s. A running leader's value files were damaged | All 20,012 payments were right, no done move of 2,327 was seen undone, and the audit passed. Seven states that left while a replica was away were in none of the sender's files when we looked, after 295 s |
| 2 | A whole zone was killed 12 times, each time just as a value file lost blocks. A replica was away for three minutes of drains, was killed as it copied, and then led. Value files were deleted, cut short and zeroed. Eight times a leader was killed and wiped, and one or both followers were killed with it | Every job paid on, and no done move of over 3,300 was seen undone. It found [one bug](../bugs/holes-skip-the-check-at-start.md). A mistake in our script then skipped the checks of amounts and erasure, and the audit |
| 3 | 270 MB of states had standby copies. One state was damaged on the leader, and a follower lost a value file. A copy was damaged on the standby's leader before `drain --to-standbys`. Both zones were then killed | Each damaged replica repaired itself at its next start. All 21,318 payments were right, and the audit passed. Three retired states were gone from both zones within 185 s. Six finished value files in a backup by `cp -al` did not change |
| 4 | A shorter run 2, with the fix: five kills at a hole, zeroed files, and four wiped leaders | All 8,129 payments were right, no done move was lost, and the audit passed. The start found the damage. But the files were only 128 MiB long, so only the unit test shows the fix |

Two restarted replicas elected no leader until the third was back. The manual [says so](../../docs/architecture.md#after-a-restart).

**Not tried:** a loss of power, which drops unsynced writes; a full disk; a file system without holes; damage on two replicas at once; five replicas; going back to 0.3.1. We did not observe which follower was the reserve, and judged no speed.
