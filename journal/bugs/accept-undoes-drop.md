# `code accept` brings a dropped version back

**Found by** releasing version 3 on real processes, while the workers still had the jar of the dropped version 1.

**What happened.** `code accept loan` accepted both 1 and 3. A new job starts at the oldest accepted version, so it would have run version 1 on a state of version 2's form.

**Fix.** The command passes over a version that is not accepted and is older than an accepted one. `code accept KIND VERSION` accepts such a version on purpose.

**Test.** `CodeCommandTest`.
