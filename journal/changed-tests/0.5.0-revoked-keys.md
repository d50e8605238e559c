# Tests that changed with salt tags and revoked keys

| Test | Change | Why |
| --- | --- | --- |
| `RecoveredSinkTest.evenIfTheZoneIsLostBeforeItHasSentItsOwn` | No longer a known bug. It requires that the standby holds no job and no copy, where it forbade only a wrong salt | The fix |
| The planted bug `recovery-runs-a-false-state` | It names the new `RecoveredZoneTest.evenIfNeitherCreateHasASaltTag` | In its old test, which is unchanged, the salt tag now stops the false state too |
