# later-survey-raises-the-floor

**Found by** `lab/models/suspension.cc`, when it was asked whether any majority goes on after a replica has dropped its log.

**How it showed.** A replica that is catching up surveys again whenever it has had no leader for a second. That could raise its floor to an uncommitted entry. If the only holder then died, the other two were a majority and elected nobody until a vouch.

**Fix.** Each of the two floors covers all that the replica promised, so it keeps the lower.

**Tests.** `StandingTest.itsFloorIsNotRaisedToAnEntryThatOnlyOneReplicaHas`, and `WITHOUT=Lowering`.

**Cost.** None.
