# job-exit-is-not-restarted

**Found by** the tester of the operator's tools (a model). Rank 2.

**How it showed.** One job's step called `System.exit(0)`. It was held, as promised, but the worker's status was 0, which its systemd unit does not restart. Ten sound jobs then paid nothing. Statuses 2 and 143 did the same.

**Cause.** The worker's shutdown hook let the job's status stand as the process's.

**Fix.** Unless a signal began the shutdown, the hook ends the process with 1. The unit also has `Restart=always`, since `Runtime.halt(0)` runs no hook.

**Test.** Both tests of exits in `WorkerProcessIT` now exit with 0 or 2 and require 1. They failed before the fix. The unit was read, and not run under systemd.

**Cost.** A job's own shutdown hooks may be cut short. A job that calls `Runtime.halt(2)` still looks like bad settings, and no JVM can prevent that.

**The tester of the fix** (a model) saw exits of 0 and 2 end with 1, and SIGTERM, SIGINT and SIGHUP stop the worker cleanly.
