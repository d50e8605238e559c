# holes-skip-the-check-at-start

**Found by** the tester of the store of states (a model), on real processes. No release had it.

**How it showed.** A zone had under 20 MB of rows and states, after many drains. We stopped a replica, and zeroed half of each value file that the log had given up.
The replica started three times without noticing, and `custody status` passed. It then became leader. It found the damage only when a wiped replica tried to copy from it, so one good copy was left. Nothing was lost.

**Cause.** A start checks every byte of a database of up to 256 MiB. That size was the sum of the files' lengths. A value file stays about 32 MiB long even if it is all holes but for one state. So eight such files turned the check off.

**Fix.** The size is now what the check would read: the tables, and the bytes to which rows point. Counting stops at the limit.

**Test.** `LargeValuesTest.aStartChecksAFewValuesHoweverLongTheHolesAroundThem`, which failed before the fix. We did not record the files' lengths in the run that showed it. The limit is the only way to skip the check.

**Turned down.** Counting blocks. They include the log's other entries, and `cp -r --sparse=never` fills the holes.
