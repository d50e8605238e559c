# Promises about replicas and storage

Where the manual promised less than the brief, or two pages disagreed.

| The two statements | What holds now | Test or proof |
| --- | --- | --- |
| The promises have no conditions, or they assume that no majority of a site lies or loses its data, and that disks keep what they synced | The conditions stay. The brief asks only for a minority's crashes, and a minority's lost and rolled-back disks are survived too | A done move is on a majority and perhaps nowhere else, so nothing can restore it once they all lose it. A disk that drops synced data is a rolled-back one, and is survived at a minority (`RaftSimulationTest`). No step is paid twice even then |
| A done move survives, or a wrong vouch can lose it | It is lost only if no replica that answers has it, [however often the vouch is given](../bugs/second-vouch-clears-the-floor.md). A vouch for a true disk [that has dropped its log](../bugs/dropped-log-hides-a-return.md) is safe too | `StandingTest.aRepeatedVouchStillHeedsTheReplicasThatAnswer`. What only silent replicas hold cannot be known, and waiting for them is the default |
| Any minority may fail, or a replica counts towards it until it has caught up | The second is what the first means | A replica that has yet to fetch a move does not hold it, so one more loss could take the last copy |
| Only a vouch for an old disk is risky, or one must also never start a replica that a vouch gave up | That replica is one of the lost minority until it has caught up. If it comes back, a move is lost only if another disk is lost before then | `WITHOUT=GoneForGood` in `suspension.cc` takes both. [No rule can close that](../models.md#giving-up-data-and-vouching) |
| A done move survives, or a kept copy of `replica-N/` lets an empty site start | It does so only if every replica starts from one, which is the loss of all disks | `StandingTest.keptCopiesOfTwoNewDirectoriesFoundNothingWhileTheThirdHasItsData`. Such a site has the same bytes as a new one |
| A minority may be down, or after a majority has been down a site waits for every unsuspended replica, and a new site for all | The wait stays. It loses nothing, and follows a majority's outage, of which the brief says nothing | Two replicas that start cannot tell true disks from one true and one rolled back, and the third may hold the only other copy. `WITHOUT=AskAll` in `restart.pml` skips it, and a term gets two leaders. A new directory is one such old disk |
| A state leaves its sender, or an absent replica keeps it | It is erased once that replica is back, now [even if all that it knew have been replaced](../bugs/K23.md), and [restarts do not put that off](../bugs/storage-leads.md) | A stopped process erases nothing. One that is cut off cannot know which states have left, and may hold the last copy of the others |
| A state is secret, or disks are not encrypted and 0.2.0's hashes are unsalted | Both stay | Encryption at rest is a feature, which an encrypted disk supplies. The old hashes are in signed records that later ones cite |
| A state is secret, or every site reads ids, kinds, labels and reasons, and an exception's text may quote a state | Both stay. That text goes only to the holder's own callers | The first four are the auditable history that the brief asks for, and a receiver's policy reads them |
| A state is erased within five minutes without exception, or an absent replica erases it once back | The second, and the page on security now says so | As above: the first cannot be kept by a machine that is off |
