# A version is dropped while a standby's copy needs it

**Found by** reading the release procedure, which said to wait "a few minutes" for the standbys.

**What happened.** `code drop` looked only at the holder's stored state. A standby that was behind still had a state from before the upgrade. After a takeover, that job would have failed for want of the old jar.

**Fix.** A job's `stored_step` is that of its copy, if the copy is older. `code drop` then refuses until the standby has caught up.

**Test.** `VersionsTest.aStateDoesNotCountAsStoredWhileItsStandbyHasAnOlderOne`. The planted bug `drop-ignores-old-copy` takes the fix out.
