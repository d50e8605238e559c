# Every reply of the sink waits for the off-site log

**The problem.** Each of the sink's 28 calls had to remember to wait for the log. Eight bugs were calls that did not, or callers that acted for good on a reply that had not waited.

| Option | Why not, or what it costs |
| --- | --- |
| Add the missing waits | The next call forgets again |
| Every reply waits | Moves and payments stop while the storage is away, and each takes one more sync |
| Exempt replies mark what is unshipped, and each caller checks | Zones of 0.5.0 would not check, and a caller can forget |
| **Replies wait unless they are listed. Exempt ones mark rows, and hide what zones act on for good** | Chosen. An operator's call takes one more sync, and fails while the storage is away |

`HeldReplies` wraps every answer, and has the list. `UnshippedFacts` filters the exempt replies.

**What a reply waits for.** A read of jobs waits only for those jobs' last changes, so a paused job can be shown while others pay. Each job's position is in memory only. A job that is read from the disk gets the position of the newest change that the cache has forgotten, which errs late.

**Sites' changes are stored** from format 8, in `SiteChanges`. I first meant to keep them in memory too, and to count all as unshipped after a restart. A halted shard ships nothing, so it would then have hidden every old write-off for good.

**A wait ends.** After 2 s of a failing log, a read is refused with the cause, and a change is answered as in doubt. A zone's read of a history gives up after 0.5 s, since it shares a channel with moves.

**Wrong guesses.**

- A change first waited for the log's very end. A repeated write-off, which logs nothing, then shipped a new leader's idle entries, which spoils the log for the true data after a restore.
- Archiving first waited. A recovery that loses it only keeps more payments, so it is exempt.
- A final write-off cannot be hidden in the list of sites, since it replaces the description's version. So it is proposed only once its declaration is shipped, after which it is certain to come.

**The check.** The simulator's promise `TOLD_IS_SHIPPED` follows the log's files with a second shard, and looks there for each fact in each reply. Two planted bugs show that it can fail.
