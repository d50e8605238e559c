# down-stops-nothing-through-a-symlink

**Found by** the tester of operators' procedures (a model).

**How it showed.** `down --home LINK` said "Stopped 0 processes", with exit 0.

**Cause.** A process was known by its id and the text of its directory's path.

**Fix.** The two paths are compared as files. If the old one is gone, the directory was renamed, and the process counts too. `--delete` had the same flaw: it looked for running replicas in the link, and deleted only that.

**Test.** `DownIT`.

**Cost.** None.

**A lead that went with it.** An interrupted `up` left a home that neither `up` nor `down --delete` would touch. It now leaves a draft of its plan, by which `down --delete` knows it.
