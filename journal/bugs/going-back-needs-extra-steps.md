# going-back-needs-extra-steps

**Found by** a reader of the project's records (a model).

**How it shows.** Back on 0.3.1, a sink needs `--set archive=DIR` to read payments that were archived into its off-site log's directory. And it follows a jump back of the clocks that this release had doubted, which stops jobs.

**It cannot be fixed here,** since only 0.3.1's code runs then. It takes the archive's directory from that setting alone, so logging the directory would not help. It takes the date from its wall clocks. [The manual](../../docs/upgrading.md#go-back) has both steps, and going back to 0.4.0 needs neither.

On this release, a replica whose `offsite` becomes `none` needs `archive=DIR` too. The path is each machine's own, so the shard cannot log it. No file is lost.
