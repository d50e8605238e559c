# A replica stays condemned after it has taken the true log

**Found by** the tester of the operator's tools (a model). [K12](K12.md)'s fix caused it. A halted replica was away during the cure, came back, took the true log and followed. `status` was well. In a later rolling restart the others refused to start beside it.

**Cause.** Nothing cleared its mark, and nothing kept it from joining.

**Fix.** It never joins. It takes no entries from a leader that is not condemned, and waits for an empty data directory, which `status` shows at once. Clearing the mark was turned down: the two histories can have different entries with the same term and index, so Raft cannot tell that the false ones are gone.

The same tester's lead was real too: a replica remembered a condemned one for ever, and a vouch did nothing even once that machine was gone. Each new survey now forgets them.

**Tests.** `StandingTest.norDoesOneThatWasAwayWhileTheOthersWereVouchedFor` and `aVouchWorksOnceTheCondemnedReplicaHasGone`. Both failed before.

**Cost.** Such a replica must be emptied by hand, as the runbook already asked.
