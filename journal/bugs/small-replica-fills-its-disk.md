# A replica with a small disk fills it, and exits

**Found by** the author of [the rules for room](../room.md) (a model), by reading.

**How it showed.** A site goes by the disks of its best majority. The other replica was sent every entry, and exited when its disk was full.

**Fix.** Each append says whether a majority has 256 MiB free. If so, a replica with under 128 MiB says that it is out of disk.

- As a follower it is sent only heartbeats, and the leader keeps no log for it. As a leader it hands over.
- `status` and `/readyz` say that it waits for disk.
- Once the log has passed it, it copies the rows as any replica does, and that copy pauses at the same level. It first drops every state, since it has missed erasures for about three minutes by then.
- If no majority has disk, the site needs it and refuses all the work that it can, so it goes on. One that is already behind does not, since catching up would fill it.

**Tests.** `SmallDiskTest`, and `CopyTest.aCopyFetchesNothingWhileItsDiskIsFull`. On real processes, a replica with 400 MiB stopped at 123 MiB free while its zone took 750 MiB of states. It caught up 15 s after it got more disk.

**Cost.** The site has a replica fewer meanwhile. In a zone, a paused copy erases its states every few minutes, and fetches them again until the disk is full once more. A leader of 0.5.0 does not heed any of this.

**Turned down.** Stopping every replica at 128 MiB is simpler. But a site whose disks fill together could then neither end its moves nor be drained.
