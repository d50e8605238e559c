# second-vouch-clears-the-floor

**Found by** the tester of the fixes to replicas (a model), by reading. A test on simulated disks then lost a commit by it.

**How it showed.** Three of five replicas stored an entry. One died, one was wiped, and the third still answered. A mistaken vouch for the wiped one did no harm, since its floor came from the answers. The same command again set that floor to zero, and it helped the two stale ones to elect a leader.

**Cause.** A vouch must be able to lower a floor whose only holder has died. It did that by asking nobody.

**Fix.** At a replica that has a floor, a vouch begins a survey that ends after a second, with whatever answers it has. So a wrong vouch loses only what no answering replica holds, however often it is given.

**Tests.** `StandingTest.aRepeatedVouchStillHeedsTheReplicasThatAnswer`, and `WITHOUT=Answered` in the model. `aVouchLetsGoOfAFloorWhoseHolderHasDied` guards the other side.

**Cost.** Such a vouch takes a second to act.
