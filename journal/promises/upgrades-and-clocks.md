# Promises about upgrades and wrong clocks

A tester (a model) who wrote none of this code ran real processes of b6e5f822 and of this release side by side. Jobs paid every 3 s throughout.
After each fault, every job's count of steps was compared with the true time since its creation, so a step that was over a second early would tend to show. Clocks were set with libfaketime.

## Upgrades

| Promise | What was tried | Result |
| --- | --- | --- |
| A site works with both releases, whichever leads | Under each leader, with PostgreSQL and an archive: moves that were refused or returned, a drain, a key rotation, archiving, replacing a replica, a cold start of the sink, a restart of a zone, a jump of 10 minutes | Held |
| You can go back until you finalize | After all of that, every process went back. Both releases' audits ran | Held. The ledger and the database had the same 1,144 payments |
| The same, with an archive | The sink archived into the directory of `offsite`, and went back with its old settings | 0.3.1 could not read those payments, and said why. The guide now has the setting |
| Either release can copy the other's rows | Empty disks in a zone and the sink, in both directions | Held |
| `finalize` needs every replica | One that was old, one that was killed, and one that was paused for 15 s | Each was refused by name |
| Sites finalize in any order | A finalized zone with an unfinalized sink. A finalized sink with a zone and workers of 0.3.1, its command, and its Node example | Held, with moves returned in both directions |
| 0.3.1 refuses finalized data | With its disk, and with an empty one | Held. It writes only `data/failure` |
| A write-off waits for `finalize` | Under each leader, and by each release's command | Held |
| A write-off names what it waits for | A remaining zone ran 0.3.1 | The command advised writing that zone off too. It now also says to upgrade it |
| The off-site log begins once the shard is finalized | Set up before, and after, with a cold start each time | Held |
| A halted sink is not read as whole | The new command at a halted sink of 0.3.1 | [Broken, and fixed](../bugs/new-client-believes-a-halted-old-sink.md) |
| Older data opens whole | Stopped local clusters of 4e60af7, 7ea3871d and b6e5f822, before and after `finalize` | Held. Their exports verify, and they verify the new ones |

Once, `status` failed a second after `custody up` had opened data of 0.2.0, because the sink was still making its check after the cold start. `up` does not wait for that check.

## Clocks

| Promise | What was tried | Result |
| --- | --- | --- |
| Setting clocks moves no step | Jumps of 3,590 s each way, of 3,610 s and of a day. Elections, cold starts, a jump while stopped, a paused replica, and three clocks that all differ | Held |
| The date follows a jump of up to an hour, and `status` fails beyond that | The same | Held, across an election and a cold start |
| A jump that was not accepted harms no rollback | A day ahead, then 0.3.1, then this release again. Also leaders of both releases in turn | Held |
| `clocks accept` moves no step | Forward and back, with a replica paused, and repeated | Held on a finalized shard. [Broken on another, and fixed](../bugs/accepted-clocks-stop-an-unfinalized-shard.md) |

## Not tried on real processes

- Reboots and suspensions, and so `--overdue`. Only unit tests and the simulator cover them.
- A sink of several shards, which `RollingUpgradeIT` has.
- A Java program on the client of 0.3.1, other than that release's own command and worker.
