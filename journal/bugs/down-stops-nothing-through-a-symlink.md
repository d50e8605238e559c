# down-stops-nothing-through-a-symlink

**Found by** the tester of operators' procedures (a model).

**How it showed.** `down --home LINK` said "Stopped 0 processes", with exit 0.

**Cause.** A process was known by its id and the text of its directory's path.

**Fix.** A process also carries the device and inode of its site's directory, which no link or rename changes. `--delete` had the same flaw: it looked for running replicas in the link, and deleted only that.

**Test.** `DownIT`.

**Cost.** None.

**A lead that went with it.** An interrupted `up` left a home that neither `up` nor `down --delete` would touch. It now leaves a draft of its plan, by which `down --delete` knows it.

**What the tester of the fix found** (a model). The first fix compared the two paths as files, and took a missing one for a rename. So it missed a cluster whose old path had since been given to another.
