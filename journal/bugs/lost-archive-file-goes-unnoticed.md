# A lost file of the archive goes unnoticed

**Found by** the tester of the operator's tools (a model), as a lead. With a file missing, the wrong directory mounted or a leader without the setting, `status` was well until a job needed the archive, and for only a minute after. `ledger archive` exited with 0.

**Cause.** Nothing looked at a file once it was written.

**Fix.** The leader reads a block of one file each second, and stays at one that fails. `status` reports it until it is back, and `ledger archive` does its work but then fails with it. A lost file does not stop archiving, or the replicas' disks would fill too.

**Test.** `ArchiveTest.aMissingFileIsReportedThoughNothingNeedsItUntilItIsBack`.

**Cost.** One read a second. A single lost file among thousands takes as many seconds to find.

## A lead that was not a bug

Only its owner can read a file, so replicas whose user has different uids cannot archive on NFS. That mode is meant, and the command then fails, naming the replica and the file, with nothing freed. The manual now says that the uid must be the same.
One run on processes, with a follower under another uid and a local directory, ended so, with exit 1, and jobs went on paying.
