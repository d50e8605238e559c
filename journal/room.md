# Room: keeping a site's disks from filling

**The problem.** Room was only heap: the workers', and the leader's own. A plain drain, another zone's copies or one zone's instructions filled the disks of a majority, which then exited at every start.

**The rule.** A leader asks [`DiskRoom`](../core/src/main/java/custody/core/DiskRoom.java) just before it proposes anything that grows the data. Zones ask through [`ZoneRoom`](../core/src/main/java/custody/core/zone/ZoneRoom.java), which adds the heap. [The manual](../docs/servers.md#when-disks-fill) has the levels.

| Question | Options | Choice |
| --- | --- | --- |
| Whose disk? | The leader's; the poorest's; the poorest in the best majority | The last. One small disk must not stop a site, and the leader's says nothing of the others. Followers add their figures to each answer to the leader, about 16 bytes. One of 0.5.0 says nothing, and is taken to be like the leader |
| Who reserves? | Each caller reserves and releases; or the queue of proposals counts | The queue. A caller can forget a release, and there are a dozen ways for a command to end. `Proposals` knows every byte and job between a decision and its entry |
| How big a margin? | A share of the disk; a share of the data; a constant | A constant, and 1 KiB for each job and copy. Five percent of a shared 252 GB disk is 12 GB, which would refuse work with tens of GB free. RocksDB's compactions are bounded at 64 MiB, the log is compacted every 32 to 128 MiB, and large states are never rewritten, so nothing needs room in proportion to the data |
| One level, or two? | | Two. With one, a standby that copies had filled could not take them over, and a full zone would store no checkpoint |
| How does a sender know? | Cap the workers' room in the offer; or send separate figures | Separate figures. Workers' room is counted by kind, in footprints that round 300 KiB up to 512, and a capped offer would have blamed the workers. A sender of 0.5.0 ignores the figures, and gets Aborts |

## Undoing a takeover

The zone that returns keeps its old states as copies, and the undo sends each job's newer state. Erasing the copy with the Admit would need a new format, and the Admit may yet be void. So the eraser reviews the copy as soon as the job is back, and the zone says that its room is in doubt for the 100 s that the disk may take to come free. The drain then waits, where it would have named the jobs and ended.

## Wrong guesses

- A lack of room first gave the Abort the cause `REFUSED`, as a full heap always had. A drain does not try such a job again until the receiver's advert changes, so an undo left 6 of 24 jobs behind beside 2 MB of free disk. The simulator showed it.
- A replica that was out of disk first stayed so until it had room. When one shared disk filled, the leader's word that a majority had room was a tick old, so two replicas stopped, and so did their site. `SmallDiskTest` showed it.

## What is left

- Another program can fill a shared disk faster than any margin allows for.
- Payments are not shared out among zones, so the ledger of one can still fill the sink. Archive it.

Later fixes cover [states in Seals and Aborts](bugs/full-zone-logs-states-of-moves.md), [one small disk](bugs/small-replica-fills-its-disk.md), [the zones' shares of the sink](bugs/one-zone-uses-up-the-sinks-room.md) and [grown states in a dry run](bugs/dry-run-misses-grown-states.md).
