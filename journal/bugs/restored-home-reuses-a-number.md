# restored-home-reuses-a-number

**Found by** the fixer of keys (a model), from a lead, as a hole in [an earlier fix](replica-number-reused-after-root-restore.md).

**How it showed.** With `root/`, `site.json` and the federation file all from one backup, `replica add` exited 0 and made a second replica 4, with a good certificate.
`replica readdress` gives out no number, but each run raises the version. Once that had passed the site's own, the site took a description that had forgotten a number, so the next addition reused it.

**Cause.** `replica add` asked no running site. A description could lower the highest number. And a new leader logged whatever had a higher version in its federation file, even if that took back a revocation.

**Fix.** `replica add` first asks the site, like every other change. `Descriptions.revives` now covers numbers as well as keys, and judges every description that a command, a caller or a leader's file offers.
A shard's leader opened its term by logging its file's first description of the sink, and now logs the one that it knows. Logged commands do what they did.

**Tests.** `ReshapeIT.aReplacementThatWasCutShortIsNoticedAndFinished`, `KilledChangesTest.norDoesItForgetANumberHoweverHighItsVersionIsTaken`, `TrustTest.noCallerOrFileTakesBackARemovalOrARevocation` and `SinkLeaderTest.aNewLeaderLogsNoDescriptionOfTheSinkThatFreesAReplicasNumber`.

**Cost.** `replica add` needs the site to have a leader, and an operator's certificate.

**Turned down.** Having `readdress` ask too, since it is for a site that is down.

**What cannot be fixed.** A number that was added but never applied is recorded only in the home, so a restore forgets it. No site has counted that replica. Logging it at the site would have `replica add` change a running site, which is the job of `replica apply`. If that replica's directory has left your hands, replace the authority.
A process also believes a federation file with a higher version than its log has, until it is restarted with the right one.

**The tester of the fix** (a model) found no procedure newly refused, also after upgrades from 0.2.0 and 0.3.0. It saw such an unapplied number given out again, with no harm.
