# `code drop` drops a version that a new job needs

**What happened.** A job was created while the command listed the zones. The create and the drop both succeeded, and the job failed once the old jar was gone. With `--zone`, the command also overlooked that zone's standby copies.

**Cause.** The command looked first and dropped afterwards, and took a job that was missing from the sink's list for one that needs nothing.

**Fix.** It looks again after the drop, when the zones create no more such jobs, and accepts the version again if it finds one (`CodeDrop`). Jobs of every zone count, and one that changed between the lists is asked about again (`VersionUsers`).

**Test.** `JobsIT.aVersionIsNotDroppedWhileAJobOfAnyZoneNeedsItHoweverNewThatIs`.
